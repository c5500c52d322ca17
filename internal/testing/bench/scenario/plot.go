package scenario

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// Geometry of a plot in pixels. The vertical axis is logarithmic from 1 ms to
// 10 s, and failed requests lie on a line above it.
const (
	plotWidth, plotHeight = 760, 360
	plotLeft, plotRight   = 70, 740
	plotBottom            = 310
	decadeHeight          = 55
	decadeCount           = 4
	failedY               = plotBottom - decadeCount*decadeHeight - 22
)

// plotColors stay distinct for readers with a color vision deficiency.
var plotColors = [...]string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

// PlotRuns returns an SVG document for each fault and role, keyed by file name.
// It shows the one-second write p99 of each server's worst run.
func PlotRuns(runs []Run) map[string]string {
	documents := map[string]string{}
	for _, faultRuns := range groupByFault(runs) {
		var labels []string
		var results []*load.Result
		for _, serverRuns := range groupByServer(faultRuns) {
			if candidates := collectResults(serverRuns); len(candidates) > 0 {
				labels = append(labels, serverRuns[0].Server)
				results = append(results, slices.MaxFunc(candidates, func(a, b *load.Result) int { return cmp.Compare(a.Writes.P99, b.Writes.P99) }))
			}
		}
		if first := faultRuns[0]; len(results) > 0 {
			title := fmt.Sprintf("Write p99 of each second at %.0f writes/s; fault: %s %s", results[0].OfferedWriteRate, first.Fault, first.Role)
			documents[strings.ReplaceAll(formatFault(first.Fault, first.Role), "/", "-of-")+".svg"] = drawPlot(title, labels, results)
		}
	}
	return documents
}

func getPlotY(value latency.Milliseconds) float64 {
	if value == latency.Failed {
		return failedY
	}
	return plotBottom - decadeHeight*min(max(math.Log10(float64(value)), 0), decadeCount)
}

func drawPlot(title string, labels []string, results []*load.Result) string {
	var svg strings.Builder
	drawText := func(x, y float64, anchor, color, text string) {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
	}
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n"+
		`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, plotHeight)
	drawText(plotLeft, 22, "start", "black", title)
	for i, value := range []latency.Milliseconds{1, 10, 100, 1000, 10000, latency.Failed} {
		y := getPlotY(value)
		fmt.Fprintf(&svg, `<path d="M%d %.1fH%d" stroke="#ccc"/>`+"\n", plotLeft, y, plotRight)
		drawText(plotLeft-8, y+4, "end", "#444", []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "failed"}[i])
	}

	seconds := GetWorst(results, func(r *load.Result) float64 { return r.Seconds })
	getX := func(second float64) float64 { return plotLeft + (plotRight-plotLeft)*second/seconds }
	for second := 0.0; second <= seconds; second += math.Ceil(seconds / 6) {
		drawText(getX(second), plotBottom+18, "middle", "#444", fmt.Sprintf("%.0f", second))
	}
	drawText(getX(seconds/2), plotBottom+38, "middle", "#444", "seconds since the onset of the fault")

	for i, result := range results {
		color := plotColors[i%len(plotColors)]
		drawText(getX(seconds*float64(i)/float64(len(results))), 46, "start", color,
			fmt.Sprintf("%s: p99 %s ms, %d failed writes", labels[i], result.Writes.P99, result.Writes.FailedCount))
		fmt.Fprintf(&svg, `<polyline fill="none" stroke="%s" stroke-width="2" points="`, color)
		for second, summary := range result.WriteSeconds {
			fmt.Fprintf(&svg, "%.1f,%.1f ", getX(float64(second)+0.5), getPlotY(summary.P99))
		}
		svg.WriteString("\"/>\n")
	}
	return svg.String() + "</svg>\n"
}
