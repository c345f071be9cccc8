//! One process's CPU and memory, from /proc.

use std::fs;

/// A process, followed through restarts by its command line, so that all its CPU is counted.
pub struct Process {
    pid: u32,
    command_lines: [Vec<u8>; 2],
    /// Of this life, at the last look.
    life_cpu_s: f64,
    /// Of all lives.
    pub cpu_s: Option<f64>,
    pub rss_bytes: Option<u64>,
}

impl Process {
    pub fn new(pid: u32, restart: &[String]) -> Process {
        let restart = restart.iter().flat_map(|word| word.bytes().chain([0])).collect();
        let command_lines = [command_line(pid).unwrap_or_default(), restart];
        Process { pid, command_lines, life_cpu_s: 0.0, cpu_s: None, rss_bytes: None }
    }

    pub fn update(&mut self) {
        if !self.is_at(self.pid) {
            self.rss_bytes = None;
            let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
            let mut pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
            let Some(pid) = pids.find(|&pid| self.is_at(pid)) else { return };
            self.pid = pid;
            self.life_cpu_s = 0.0;
        }
        if let Some((cpu_s, rss_bytes)) = usage(self.pid) {
            *self.cpu_s.get_or_insert(0.0) += cpu_s - self.life_cpu_s;
            self.life_cpu_s = cpu_s;
            self.rss_bytes = Some(rss_bytes);
        }
    }

    fn is_at(&self, pid: u32) -> bool {
        command_line(pid).is_some_and(|line| self.command_lines.contains(&line))
    }
}

/// `None` for a process that is gone or a zombie.
fn command_line(pid: u32) -> Option<Vec<u8>> {
    fs::read(format!("/proc/{pid}/cmdline")).ok().filter(|line| !line.is_empty())
}

/// CPU seconds and resident bytes: fields 14, 15 and 24 of proc_pid_stat(5).
fn usage(pid: u32) -> Option<(f64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let after_name = stat.rsplit_once(") ")?.1;
    let field = |number: usize| after_name.split(' ').nth(number - 3)?.parse::<u64>().ok();
    let cpu_s = (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_s, field(24)? * rustix::param::page_size() as u64))
}
