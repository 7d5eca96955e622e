package report

import (
	"fmt"
	"html"
	"math"
	"os"
	"strconv"
	"strings"
)

// The plot's layout, in pixels.
const (
	plotWidth  = 920
	plotLeft   = 64
	plotRight  = plotWidth - 24
	plotTop    = 64
	panelTitle = 28
	panelGap   = 18
)

// Colours that stay apart for colour-blind readers.
const (
	grey   = "#6b7280"
	blue   = "#0072b2"
	orange = "#e69f00"
	green  = "#009e73"
	purple = "#cc79a7"
	red    = "#d55e00"
)

type series struct {
	name, colour string
	dashed       bool
	value        func(*Second) *float64 // nil leaves a hole
}

type panel struct {
	title  string
	height float64
	series []series
}

func (r *Report) panels() []panel {
	rates := []series{
		{"offered", grey, false, func(s *Second) *float64 { return &s.Offered }},
		{"committed", blue, false, func(s *Second) *float64 { return &s.Goodput }},
		{"refused", orange, false, func(s *Second) *float64 { return &s.Refused }},
	}
	if r.DiskLimit != nil {
		rates = append(rates, series{"disk limit", grey, true, func(s *Second) *float64 { return r.Phases[s.Phase].StoredLimit }})
	}
	return []panel{
		{"Writes a second", 220, rates},
		{"Acknowledgement p99, ms", 100, []series{{"", purple, false, func(s *Second) *float64 { return s.AckP99 }}}},
		{fmt.Sprintf("Backlog in the cluster, writes (bound %s)", short(float64(r.BacklogBound))), 100,
			[]series{{"", green, false, func(s *Second) *float64 { return new(float64(s.Backlog)) }}}},
		{"Waiting at the gateways, writes", 100,
			[]series{{"", grey, false, func(s *Second) *float64 { return new(float64(s.Outboxes)) }}}},
	}
}

// canvas draws a report from top to bottom.
type canvas struct {
	strings.Builder
	report  *Report
	seconds float64 // the length of the load
	top     float64
}

func (c *canvas) printf(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func (c *canvas) text(x, y float64, attributes, text string) {
	c.printf(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

func (c *canvas) x(second float64) float64 {
	return plotLeft + min(second/c.seconds, 1)*(plotRight-plotLeft)
}

// WritePlot saves an SVG of the run over time.
func (r *Report) WritePlot(path string) error {
	last := r.Phases[r.phaseOrder[len(r.phaseOrder)-1]]
	c := &canvas{report: r, seconds: last.Start + last.Seconds, top: plotTop}
	c.text(plotLeft, 26, `font-size="17" font-weight="bold"`, r.Name)
	for _, name := range r.phaseOrder {
		phase := r.Phases[name]
		c.text(c.x(phase.Start+phase.Seconds/2), plotTop-10, `text-anchor="middle" fill="`+grey+`"`, name)
	}
	for _, p := range r.panels() {
		c.panel(p)
	}
	for step, at := niceStep(c.seconds/10), 0.0; at <= c.seconds; at += step {
		c.text(c.x(at), c.top, `text-anchor="middle" fill="`+grey+`"`, fmt.Sprintf("%.6g s", at))
	}
	if len(r.Faults) > 0 {
		c.text(plotRight, 26, `text-anchor="end" fill="`+red+`"`, "dotted lines mark faults")
	}
	svg := fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%.0[2]f" viewBox="0 0 %[1]d %.0[2]f" `+
		`font-family="Helvetica, Arial, sans-serif" font-size="12" fill="#1f2937">`+"\n"+
		`<rect width="100%%" height="100%%" fill="white"/>`+"\n%[3]s</svg>\n", plotWidth, c.top+16, c.String())
	return os.WriteFile(path, []byte(svg), 0o644)
}

func (c *canvas) panel(p panel) {
	c.legend(p)
	top := c.top + panelTitle
	bottom := top + p.height
	c.top = bottom + panelGap
	c.backdrop(top, bottom)

	highest := 1.0
	for _, s := range p.series {
		for i := range c.report.Seconds {
			if value := s.value(&c.report.Seconds[i]); value != nil {
				highest = max(highest, *value)
			}
		}
	}
	step := niceStep(highest / (p.height / 36))
	steps := math.Ceil(highest / step)
	y := func(value float64) float64 { return bottom - value/(steps*step)*p.height }
	for i := range int(steps) + 1 {
		value := float64(i) * step
		c.printf(`<path d="M%d %.1fH%d" stroke="#e5e7eb"/>`, plotLeft, y(value), plotRight)
		c.text(plotLeft-8, y(value)+4, `text-anchor="end" fill="`+grey+`"`, short(value))
	}
	for _, s := range p.series {
		var path strings.Builder
		pen := 'M'
		for i := range c.report.Seconds {
			if value := s.value(&c.report.Seconds[i]); value == nil {
				pen = 'M'
			} else {
				fmt.Fprintf(&path, "%c%.1f %.1f", pen, c.x(float64(i)+0.5), y(*value))
				pen = 'L'
			}
		}
		c.stroke(path.String(), s)
	}
}

func (c *canvas) stroke(path string, s series) {
	style := `stroke-width="1.8"`
	if s.dashed {
		style = `stroke-dasharray="5 4"`
	}
	c.printf(`<path d="%s" fill="none" stroke="%s" stroke-linejoin="round" %s/>`, path, s.colour, style)
}

func (c *canvas) legend(p panel) {
	const entryWidth = 104
	c.text(plotLeft, c.top+18, `font-weight="bold"`, p.title)
	for i, s := range p.series {
		if x := float64(plotRight - (len(p.series)-i)*entryWidth); s.name != "" {
			c.stroke(fmt.Sprintf("M%.1f %.1fh20", x, c.top+14), s)
			c.text(x+26, c.top+18, "", s.name)
		}
	}
}

// backdrop shades every other phase and marks the faults.
func (c *canvas) backdrop(top, bottom float64) {
	for i, name := range c.report.phaseOrder {
		if phase := c.report.Phases[name]; i%2 == 1 {
			c.printf(`<path d="M%.1f %.1fH%.1fV%.1fH%.1[1]fZ" fill="#f3f4f6"/>`, c.x(phase.Start), top, c.x(phase.Start+phase.Seconds), bottom)
		}
	}
	for _, f := range c.report.Faults {
		c.printf(`<path d="M%.1f %.1fV%.1f" stroke="%s" stroke-dasharray="2 3"><title>%s</title></path>`,
			c.x(f.At), top, bottom, red, html.EscapeString(f.String()))
	}
}

// niceStep rounds up to 1, 2 or 5 times a power of ten.
func niceStep(rough float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, multiple := range []float64{1, 2, 5} {
		if rough <= multiple*power {
			return multiple * power
		}
	}
	return 10 * power
}

func short(value float64) string {
	suffix := ""
	if value >= 1e6 {
		value, suffix = value/1e6, "M"
	} else if value >= 1e3 {
		value, suffix = value/1e3, "k"
	}
	return strconv.FormatFloat(round(value, 1000), 'f', -1, 64) + suffix
}
