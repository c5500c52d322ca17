/*
 * The restart and promotion rules of internal/raft, for a fixed set of voters.
 * docs/consensus.md states the rules and the results. Run it with model/check.
 *
 * A campaign is one candidacy and, if it wins, one leadership. Once it has won it
 * never ends: its appends can arrive at any later time, and the acknowledgements
 * that it collected stay counted. Votes also stay counted after the voter's faults.
 * That covers loss, delay and reordering of messages, including those of old
 * incarnations, without message queues. A leader's own disk is one more follower,
 * and except with two members it even commits after its process has died.
 *
 * A log is a pair (campaign, length): the log that the campaign started with,
 * followed by the first `length` entries that it appended. Only durable state
 * is modeled, so a process restart on a verified disk changes nothing.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 3 /* at most 4, the initial leader included; also the highest term */
#endif
#ifndef ENTRIES
#define ENTRIES 1 /* per campaign, at most 2; the initial leader starts with one more */
#endif
#ifndef FAULTS
#define FAULTS 2 /* reboots, full power losses, wipes and rollbacks */
#endif
#ifndef REBOOTS
#define REBOOTS 1 /* 0 leaves out reboots of complete disks, which only take members out of quorums */
#endif
#ifndef OLD_DISKS
#define OLD_DISKS (MEMBERS > 1) /* members whose disk is ever rolled back undetected */
#endif

/*
 * Each of these switches weakens one rule and must yield a counterexample:
 *   STALE_VOTES              a stale member's vote counts
 *   STALE_ACKNOWLEDGES       a stale member's acknowledgement counts, so it helps to commit its own promotion
 *   BARE_MAJORITY            unverified members count like verified ones
 *   PROMOTE_WITHOUT_ENTRY    reaching the commit index promotes a member
 *   PROMOTE_ON_VOTE          the voters of a winner are verified before its first entry commits
 *   RESTART_VERIFIES         the disk status is not persistent
 *   STALE_WITH_UNVERIFIED    of two voters, a stale one counts beside an unverified one
 * RECOVER_POWER_LOSS and RECOVER_WIPE start after that fault, with no leader. Their
 * "counterexample" is a run in which every member becomes verified again.
 */

#define VERIFIED 1
#define UNVERIFIED 2
#define STALE 3
#define MAJORITY (MEMBERS / 2 + 1)

/* Each member is two integers of 2-bit fields, so that members can be sorted. */
int state[MEMBERS];
#define TERM 0 /* stored as term - 1 */
#define STATUS 2
#define LOG_CAMPAIGN 4
#define LOG_LENGTH 6
#define IS_OLD 8 /* the member counts toward OLD_DISKS */
#define OWN_CAMPAIGN 10 /* the campaign that the member started last and has not won, or 0 */
#define IS_LEADER 12 /* set only with two members */
#define FRESH(c) (14 + 2 * (c)) /* first entry of c appended after the member's restart, or 0 */

/* What the campaigns have received from the member. It survives the member's faults. */
int replies[MEMBERS];
#define VOTE(c) (6 * (c)) /* the member's status when it voted, or 0 */
#define ALL_VOTES (3 << VOTE(0) | 3 << VOTE(1) | 3 << VOTE(2) | 3 << VOTE(3))
#define ACK_LENGTH(c) (6 * (c) + 2)
#define ACK_STATUS(c) (6 * (c) + 4)

#define GET(word, field) (((word) >> (field)) & 3)
#define SET(word, field, value) word = ((word) & ~(3 << (field))) | ((value) << (field))
#define MY(field) GET(state[member], field)

byte campaignCount = 1;
byte term[CAMPAIGNS];
byte baseCampaign[CAMPAIGNS], baseLength[CAMPAIGNS];
byte entryCount[CAMPAIGNS]; /* 0 until the campaign has won */
byte commitLength[CAMPAIGNS];
byte faultCount, oldDiskCount;

/* The arguments of the current step. They are 0 between steps. */
byte member, campaign, length, choice;

/* Scratch variables, used only inside d_step. */
hidden byte i, j, walkCampaign, walkLength, result, tally[4];
hidden int swap;

#ifdef BARE_MAJORITY
#define UNVERIFIED_QUORUM MAJORITY
#else
#define UNVERIFIED_QUORUM (MEMBERS < MAJORITY + 1 -> MEMBERS : MAJORITY + 1)
#endif
#ifdef STALE_WITH_UNVERIFIED
#define STALE_PARTNERS (tally[VERIFIED] + tally[UNVERIFIED])
#else
#define STALE_PARTNERS tally[VERIFIED]
#endif
#define HAS_QUORUM (tally[VERIFIED] >= MAJORITY || tally[VERIFIED] + tally[UNVERIFIED] >= UNVERIFIED_QUORUM || \
	(MEMBERS == 2 && STALE_PARTNERS == 1 && tally[STALE] == 1))

/* The exception for two voters relies on the leader being one of them and still in its term. */
#if MEMBERS == 2
#define LEADS(index) (GET(state[index], IS_LEADER) && GET(state[index], TERM) == term[campaign])
#define HAS_LEADER (LEADS(0) || LEADS(1))
#else
#define HAS_LEADER true
#endif

#ifdef STALE_VOTES
#define VOTE_STATUS (MY(STATUS) == STALE -> VERIFIED : MY(STATUS))
#else
#define VOTE_STATUS MY(STATUS)
#endif
#ifdef STALE_ACKNOWLEDGES
#define ACKNOWLEDGEMENT_STATUS (MY(STATUS) == STALE -> VERIFIED : MY(STATUS))
#else
#define ACKNOWLEDGEMENT_STATUS MY(STATUS)
#endif

#define IS_CANDIDATE_CURRENT (term[baseCampaign[campaign]] > term[MY(LOG_CAMPAIGN)] || \
	(term[baseCampaign[campaign]] == term[MY(LOG_CAMPAIGN)] && baseLength[campaign] >= MY(LOG_LENGTH)))

/* Sets result to whether the log (logCampaign, logLength) contains the entry (entryCampaign, entryLength). */
#define check_contains(logCampaign, logLength, entryCampaign, entryLength) \
	walkCampaign = logCampaign; \
	walkLength = logLength; \
	do \
	:: walkCampaign > entryCampaign -> walkLength = baseLength[walkCampaign]; walkCampaign = baseCampaign[walkCampaign] \
	:: else -> break \
	od; \
	result = (walkCampaign == entryCampaign && walkLength >= entryLength)

/* A term has one leader, and no committed entry is ever replaced. */
inline assert_safety() {
	for (i : 0 .. campaignCount - 1) {
		for (j : 0 .. campaignCount - 1) {
			if
			:: i != j && entryCount[i] > 0 && entryCount[j] > 0 ->
				assert(term[i] != term[j]);
				check_contains(baseCampaign[j], baseLength[j], i, commitLength[i]);
				assert(term[j] < term[i] || commitLength[i] == 0 || commitLength[j] == 0 || result)
			:: else
			fi
		}
	}
}

inline clear_tally() {
	tally[0] = 0; tally[VERIFIED] = 0; tally[UNVERIFIED] = 0; tally[STALE] = 0
}

/* Commits as early as possible, which allows the most promotions. */
inline advance_commit() {
	for (j : commitLength[campaign] + 1 .. entryCount[campaign]) {
		clear_tally();
		for (i : 0 .. MEMBERS - 1) {
			result = (GET(replies[i], ACK_LENGTH(campaign)) >= j -> GET(replies[i], ACK_STATUS(campaign)) : 0);
			tally[result]++
		}
		commitLength[campaign] = (HAS_QUORUM && HAS_LEADER -> j : commitLength[campaign])
	}
	/* Acknowledgements of committed entries have no further effect. */
	for (i : 0 .. MEMBERS - 1) {
		if
		:: GET(replies[i], ACK_LENGTH(campaign)) <= commitLength[campaign] ->
			SET(replies[i], ACK_LENGTH(campaign), 0);
			SET(replies[i], ACK_STATUS(campaign), 0)
		:: else
		fi
	}
	assert_safety()
}

inline acknowledge() {
	SET(replies[member], ACK_LENGTH(campaign), MY(LOG_LENGTH));
	SET(replies[member], ACK_STATUS(campaign), ACKNOWLEDGEMENT_STATUS);
	advance_commit()
}

/* Every entry counts as a promotion entry for every member that restarted before it. */
inline append_entry() {
	entryCount[campaign]++;
	for (i : 0 .. MEMBERS - 1) {
		if
		:: GET(state[i], STATUS) != VERIFIED && GET(state[i], FRESH(campaign)) == 0 ->
			SET(state[i], FRESH(campaign), entryCount[campaign])
		:: else
		fi
	}
}

/* Starts a new incarnation, which no earlier promotion entry names. */
inline reboot(index) {
	state[index] = state[index] & ((1 << OWN_CAMPAIGN) - 1);
	SET(state[index], STATUS, (GET(state[index], STATUS) == STALE -> STALE : UNVERIFIED))
}

inline set_verified(index) {
	state[index] = state[index] & ((1 << FRESH(0)) - 1);
	SET(state[index], STATUS, VERIFIED)
}

inline enter_term() {
	SET(state[member], IS_LEADER, (MY(IS_LEADER) && MY(TERM) == term[campaign]));
	SET(state[member], TERM, term[campaign])
}

inline start_campaign() {
	campaign = campaignCount;
	campaignCount++;
	term[campaign] = choice;
	baseCampaign[campaign] = MY(LOG_CAMPAIGN);
	baseLength[campaign] = MY(LOG_LENGTH);
	enter_term();
	SET(state[member], OWN_CAMPAIGN, campaign);
	SET(replies[member], VOTE(campaign), VOTE_STATUS)
}

inline try_to_win() {
	clear_tally();
	for (i : 0 .. MEMBERS - 1) {
		tally[GET(replies[i], VOTE(campaign))]++
	}
	if
	:: HAS_QUORUM ->
		for (i : 0 .. MEMBERS - 1) {
#ifdef PROMOTE_ON_VOTE
			/* The bound of one fault makes the voter the current incarnation. */
			if
			:: GET(replies[i], VOTE(campaign)) == UNVERIFIED -> set_verified(i)
			:: else
			fi;
#endif
			SET(replies[i], VOTE(campaign), 0)
		}
		SET(state[member], OWN_CAMPAIGN, 0);
		SET(state[member], IS_LEADER, (MEMBERS == 2));
		append_entry();
		assert_safety()
	:: else
	fi
}

/* Promotes member if its log has a committed entry of campaign that was appended after its restart. */
inline try_to_promote() {
#ifdef PROMOTE_WITHOUT_ENTRY
	length = (MY(LOG_CAMPAIGN) == campaign -> commitLength[campaign] : 0);
#else
	length = MY(FRESH(campaign));
#endif
	choice = 0;
	for (j : 0 .. campaignCount - 1) {
		check_contains(j, commitLength[j], campaign, length);
		choice = choice || (commitLength[j] > 0 && result)
	}
	check_contains(MY(LOG_CAMPAIGN), MY(LOG_LENGTH), campaign, length);
	if
	:: length > 0 && choice && result ->
		set_verified(member);
		/* The leader now counts what the member has acknowledged, even if its term has moved on. */
		campaign = MY(LOG_CAMPAIGN);
		acknowledge()
	:: else
	fi
}

/* The disk gets the log (campaign, length) and the lowest term that goes with it. */
inline roll_back(status) {
	faultCount++;
	state[member] = state[member] & (3 << IS_OLD);
	SET(state[member], TERM, term[campaign]);
	SET(state[member], STATUS, status);
	SET(state[member], LOG_CAMPAIGN, campaign);
	SET(state[member], LOG_LENGTH, length)
}

/* Members have no identity besides their state, so sorting them merges symmetric states. */
inline finish_step() {
#if defined(RECOVER_POWER_LOSS) || defined(RECOVER_WIPE)
	result = 0;
	for (i : 0 .. MEMBERS - 1) {
		result = result + (GET(state[i], STATUS) == VERIFIED)
	}
	assert(result < MEMBERS);
#endif
	/* Only its own candidate counts a campaign's votes, and only within its term. */
	swap = 0;
	for (i : 0 .. MEMBERS - 1) {
		j = GET(state[i], OWN_CAMPAIGN);
		j = (term[j] == GET(state[i], TERM) -> j : 0);
		SET(state[i], OWN_CAMPAIGN, j);
		swap = swap | (3 << VOTE(j))
	}
	for (i : 0 .. MEMBERS - 1) {
		replies[i] = replies[i] & (swap | ~ALL_VOTES)
	}
	for (i : 1 .. MEMBERS - 1) {
		j = i;
		do
		:: j > 0 && (state[j - 1] > state[j] || (state[j - 1] == state[j] && replies[j - 1] > replies[j])) ->
			swap = state[j]; state[j] = state[j - 1]; state[j - 1] = swap;
			swap = replies[j]; replies[j] = replies[j - 1]; replies[j - 1] = swap;
			j--
		:: else -> break
		od;
		skip
	}
	member = 0; campaign = 0; length = 0; choice = 0
}

#define choose(variable, first, last) \
	variable = first; \
	do \
	:: variable < last -> variable++ \
	:: break \
	od

active proctype cluster() {
	d_step {
		for (i : 0 .. MEMBERS - 1) {
#ifdef RECOVER_POWER_LOSS
			SET(state[i], STATUS, UNVERIFIED)
#else
			SET(state[i], STATUS, VERIFIED)
#endif
		}
#ifdef RECOVER_WIPE
		SET(state[0], STATUS, STALE);
#endif
#if defined(RECOVER_POWER_LOSS) || defined(RECOVER_WIPE)
		entryCount[0] = ENTRIES + 1 /* the initial leader can append no promotion entry */
#else
		SET(state[0], IS_LEADER, (MEMBERS == 2));
		entryCount[0] = 1
#endif
	}
end:
	do
	:: atomic {
		choose(member, 0, MEMBERS - 1);
		choose(campaign, 0, campaignCount - 1);
		if
		:: campaign == 0 && campaignCount < CAMPAIGNS && MY(STATUS) != STALE && MY(TERM) < CAMPAIGNS - 1 ->
			choose(choice, MY(TERM) + 1, CAMPAIGNS - 1);
			start_campaign()

		/* A vote. A stale member compares no logs. */
		:: entryCount[campaign] == 0 && term[campaign] > MY(TERM) && (VOTE_STATUS == STALE -> MEMBERS == 2 : IS_CANDIDATE_CURRENT) ->
			enter_term();
			SET(replies[member], VOTE(campaign), VOTE_STATUS)

		:: campaign > 0 && MY(OWN_CAMPAIGN) == campaign -> d_step { try_to_win(); skip }

		:: member == 0 && entryCount[campaign] > 0 && entryCount[campaign] < ENTRIES + (campaign == 0) -> d_step { append_entry(); skip }

		/* An append, possibly a delayed one, and its acknowledgement. */
		:: entryCount[campaign] > 0 && term[campaign] >= MY(TERM) ->
			choose(length, (MY(LOG_CAMPAIGN) == campaign && MY(LOG_LENGTH) > 0 -> MY(LOG_LENGTH) : 1), entryCount[campaign]);
			enter_term();
			SET(state[member], LOG_CAMPAIGN, campaign);
			SET(state[member], LOG_LENGTH, length);
			SET(state[member], OWN_CAMPAIGN, 0);
			if
			:: ACKNOWLEDGEMENT_STATUS != STALE || MEMBERS == 2 -> d_step { acknowledge(); skip }
			:: MY(STATUS) != VERIFIED /* the leader keeps counting the old incarnation's acknowledgement */
			fi

		:: MY(STATUS) != VERIFIED -> d_step { try_to_promote(); skip }

		/* A reboot of one member, and a full power loss. */
		:: REBOOTS && campaign == 0 && faultCount < FAULTS -> faultCount++; reboot(member)
		:: REBOOTS && campaign == 0 && member == 0 && faultCount < FAULTS ->
			d_step { faultCount++; for (i : 0 .. MEMBERS - 1) { reboot(i) }; skip }

		/* A wipe or a detected rollback. No rule reads a stale log, so it is modeled as empty. */
		:: campaign == 0 && faultCount < FAULTS -> roll_back(STALE)

		/* An undetected rollback, to any log that ever existed. */
		:: faultCount < FAULTS && oldDiskCount - MY(IS_OLD) < OLD_DISKS && term[campaign] <= MY(TERM) && entryCount[campaign] > 0 ->
			choose(length, (campaign > 0), entryCount[campaign]);
			oldDiskCount = oldDiskCount - MY(IS_OLD) + 1;
			SET(state[member], IS_OLD, 1);
			roll_back(UNVERIFIED)
#ifdef RESTART_VERIFIES
		:: MY(STATUS) != VERIFIED -> set_verified(member)
#endif
		:: else
		fi;
		skip; /* Spin allows no jump into a d_step. */
		d_step { finish_step() }
	}
	od
}
