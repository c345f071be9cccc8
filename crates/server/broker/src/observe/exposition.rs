//! Prometheus's text format. The figures already exist as plain numbers, so there is no registry.

use std::fmt::Display;

use weir_types::Histogram;

pub(super) const FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

#[derive(Default)]
pub(super) struct Exposition {
    pub text: String,
    family: &'static str,
}

impl Exposition {
    /// Begins a metric, which the samples that follow belong to. Its name gives its type.
    pub fn family(&mut self, name: &'static str, help: &str) -> &mut Self {
        self.begin(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help)
    }

    /// Gives the metric its only sample.
    pub fn is(&mut self, value: impl Display) {
        self.text += &format!("{} {value}\n", self.family);
    }

    /// Gives the metric a sample for each value of `label`.
    pub fn by<L: Display, V: Display>(
        &mut self,
        label: &str,
        samples: impl IntoIterator<Item = (L, V)>,
    ) {
        for (name, value) in samples {
            let name = name.to_string();
            let name = name.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            self.text += &format!("{}{{{label}=\"{name}\"}} {value}\n", self.family);
        }
    }

    pub fn histogram(&mut self, name: &'static str, help: &str, histogram: &Histogram) {
        self.begin(name, "histogram", help);
        let bounds = Histogram::BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, more) in bounds.chain(["+Inf".into()]).zip(histogram.counts) {
            count += more;
            self.text += &format!("{name}_bucket{{le=\"{bound}\"}} {count}\n");
        }
        self.text += &format!("{name}_sum {}\n{name}_count {count}\n", histogram.seconds);
    }

    fn begin(&mut self, name: &'static str, kind: &str, help: &str) -> &mut Self {
        self.family = name;
        self.text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
        self
    }
}
