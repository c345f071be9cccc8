//! Latency over time as an SVG, on a logarithmic scale so that a failover and the calm around it
//! can both be read. A second with no answers leaves a break in the line.

use super::{Report, Second};

const LEFT: f64 = 70.0;
const RIGHT: f64 = 880.0;
const TOP: f64 = 60.0;
const BOTTOM: f64 = 350.0;
/// The bottom of the scale is a tenth of a millisecond.
const LOWEST_DECADE: i32 = -1;

type Series = (&'static str, &'static str, fn(&Second) -> Option<f64>);

const SERIES: [Series; 5] = [
    ("ack max", "#bbbbbb", |second| Some(second.ack_ms?.max)),
    ("end-to-end p99", "#ee7733", |second| Some(second.end_to_end_ms?.p99)),
    ("ack p99", "#0077bb", |second| Some(second.ack_ms?.p99)),
    ("ack p50", "#33bbee", |second| Some(second.ack_ms?.p50)),
    ("generator lag p99", "#009988", |second| Some(second.lag_ms?.p99)),
];

impl Report {
    pub fn plot(&self) -> String {
        let axes = Axes::around(&self.seconds);
        let name = self.workload.replace('&', "&amp;").replace('<', "&lt;");
        let title = format!("{name} x{}: {:.1} MB/s acknowledged", self.scale, self.acked_mb_per_s);
        let mut svg = vec![
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 390""#.to_owned(),
            r#" font-family="sans-serif" font-size="12">"#.to_owned(),
            r#"<rect width="900" height="390" fill="white"/>"#.to_owned(),
            text(LEFT, 22.0, r#"font-size="15" font-weight="bold""#, &title),
        ];
        if self.warmup_s > 0 {
            svg.extend(axes.warm_up(self.warmup_s as usize));
        }
        svg.extend(axes.latency_marks());
        svg.extend(axes.time_marks());
        for (place, (label, colour, pick)) in SERIES.iter().enumerate() {
            svg.push(axes.line(self.seconds.iter().map(pick), colour));
            let legend_x = LEFT + 140.0 * place as f64;
            svg.push(text(legend_x, 44.0, &format!(r#"fill="{colour}""#), label));
        }
        svg.push("</svg>\n".to_owned());
        svg.join("\n")
    }
}

/// Turns seconds and milliseconds into places on the page.
struct Axes {
    seconds: usize,
    highest_decade: i32,
}

impl Axes {
    fn around(seconds: &[Second]) -> Axes {
        let values = SERIES.iter().flat_map(|(_, _, pick)| seconds.iter().filter_map(pick));
        let highest_decade = values.fold(10.0, f64::max).log10().ceil() as i32;
        Axes { seconds: seconds.len().max(1), highest_decade }
    }

    fn x(&self, second: usize) -> f64 {
        LEFT + (RIGHT - LEFT) * second as f64 / self.seconds as f64
    }

    fn y(&self, ms: f64) -> f64 {
        let decades = (ms.log10() - f64::from(LOWEST_DECADE)).max(0.0);
        BOTTOM - (BOTTOM - TOP) * decades / f64::from(self.highest_decade - LOWEST_DECADE)
    }

    fn warm_up(&self, seconds: usize) -> [String; 2] {
        let end = self.x(seconds);
        [
            format!(r##"<path d="M{LEFT} {TOP}H{end:.1}V{BOTTOM}H{LEFT}z" fill="#f3f3f3"/>"##),
            text(LEFT + 4.0, TOP + 14.0, r#"fill="gray""#, "warm-up"),
        ]
    }

    fn latency_marks(&self) -> impl Iterator<Item = String> {
        (LOWEST_DECADE..=self.highest_decade).flat_map(|decade| {
            let ms = 10f64.powi(decade);
            let label = if ms < 1e3 { format!("{ms} ms") } else { format!("{} s", ms / 1e3) };
            [
                format!(r##"<path d="M{LEFT} {:.1}H{RIGHT}" stroke="#dddddd"/>"##, self.y(ms)),
                text(LEFT - 6.0, self.y(ms) + 4.0, r#"text-anchor="end""#, &label),
            ]
        })
    }

    fn time_marks(&self) -> impl Iterator<Item = String> {
        (0..=self.seconds).step_by(self.seconds.div_ceil(50) * 5).map(|second| {
            text(self.x(second), BOTTOM + 20.0, r#"text-anchor="middle""#, &format!("{second} s"))
        })
    }

    fn line(&self, each_second: impl Iterator<Item = Option<f64>>, colour: &str) -> String {
        let (mut path, mut pen) = (String::new(), 'M');
        for (second, ms) in (1..).zip(each_second) {
            if let Some(ms) = ms {
                path += &format!("{pen}{:.1} {:.1}", self.x(second), self.y(ms));
            }
            pen = if ms.is_some() { 'L' } else { 'M' };
        }
        format!(r#"<path d="{path}" fill="none" stroke="{colour}" stroke-width="2"/>"#)
    }
}

fn text(x: f64, y: f64, attributes: &str, words: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" {attributes}>{words}</text>"#)
}
