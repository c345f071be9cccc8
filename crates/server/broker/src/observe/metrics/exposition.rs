//! Prometheus's text format. The figures already exist as plain numbers, so there is no registry.

use std::fmt::Display;

use weir_types::Histogram;

pub const FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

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
        self.with(&[], value);
    }

    pub fn is_if_known(&mut self, value: Option<impl Display>) {
        value.into_iter().for_each(|value| self.is(value));
    }

    /// Gives the metric a sample for each value of `label`.
    pub fn by<L: Display, V: Display>(
        &mut self,
        label: &str,
        samples: impl IntoIterator<Item = (L, V)>,
    ) {
        for (name, value) in samples {
            self.with(&[(label, &name.to_string())], value);
        }
    }

    pub fn with(&mut self, labels: &[(&str, &str)], value: impl Display) {
        self.sample("", labels, value);
    }

    pub fn histogram(&mut self, name: &'static str, help: &str, histogram: &Histogram) {
        self.begin(name, "histogram", help).buckets(&[], histogram);
    }

    /// One for each value of `label`.
    pub fn histograms<'h>(
        &mut self,
        name: &'static str,
        help: &str,
        label: &str,
        histograms: impl IntoIterator<Item = (impl AsRef<str>, &'h Histogram)>,
    ) {
        self.begin(name, "histogram", help);
        for (value, histogram) in histograms {
            self.buckets(&[(label, value.as_ref())], histogram);
        }
    }

    fn buckets(&mut self, labels: &[(&str, &str)], histogram: &Histogram) {
        let bounds = Histogram::BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, more) in bounds.chain(["+Inf".into()]).zip(histogram.counts) {
            count += more;
            self.sample("_bucket", &[labels, &[("le", &bound)]].concat(), count);
        }
        self.sample("_sum", labels, histogram.seconds);
        self.sample("_count", labels, count);
    }

    fn sample(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        let quoted = labels.iter().map(|(label, value)| {
            let value = value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            format!("{label}=\"{value}\"")
        });
        let quoted = Vec::from_iter(quoted).join(",");
        let labels = if quoted.is_empty() { quoted } else { format!("{{{quoted}}}") };
        self.text += &format!("{}{suffix}{labels} {value}\n", self.family);
    }

    fn begin(&mut self, name: &'static str, kind: &str, help: &str) -> &mut Self {
        self.family = name;
        self.text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
        self
    }
}
