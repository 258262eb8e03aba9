//! How much memory a process's container, or any other control group that it is in, has left.

use std::fs::read_to_string;
use std::path::Path;

/// Where one version of Linux's control groups keeps its numbers.
struct Files {
    folder: &'static str,
    /// What `/proc/self/cgroup` calls this hierarchy.
    controller: &'static str,
    limit: &'static str,
    usage: &'static str,
    /// The lines of `memory.stat` for what the kernel gives up before it ends a process.
    caches: &'static [&'static str],
}

const VERSIONS: [Files; 2] = [
    Files {
        folder: "sys/fs/cgroup",
        controller: "",
        limit: "memory.max",
        usage: "memory.current",
        caches: &["active_file", "inactive_file", "slab_reclaimable"],
    },
    Files {
        folder: "sys/fs/cgroup/memory",
        controller: "memory",
        limit: "memory.limit_in_bytes",
        usage: "memory.usage_in_bytes",
        caches: &["total_active_file", "total_inactive_file"],
    },
];

impl Files {
    fn left_in(&self, group: &Path) -> Option<usize> {
        let read = |name| read_to_string(group.join(name)).ok();
        let number = |name| read(name)?.trim().parse::<usize>().ok();
        let (limit, usage, stat) = (number(self.limit)?, number(self.usage)?, read("memory.stat")?);
        let lines = stat.lines().filter_map(|line| line.split_once(' '));
        let caches = lines.filter(|(name, _)| self.caches.contains(name));
        let cached: usize = caches.filter_map(|(_, bytes)| bytes.parse::<usize>().ok()).sum();
        Some(limit.saturating_sub(usage.saturating_sub(cached)))
    }
}

/// The least that any of this process's groups has left, if any has a limit. The kernel's files are under `root`.
pub(crate) fn left_bytes(root: &Path) -> Option<usize> {
    let groups = read_to_string(root.join("proc/self/cgroup")).ok()?;
    let groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let mut left = Vec::new();
    for (controllers, group) in groups {
        let is_named = |of: &&Files| controllers.split(',').any(|name| name == of.controller);
        for files in VERSIONS.iter().filter(is_named) {
            // A container may be told the host's name for its group, and yet have that group at the top.
            let folders = Path::new(group).ancestors().map(|of| root.join(files.folder).join(of));
            left.extend(folders.filter_map(|folder| files.left_in(&folder)));
        }
    }
    left.into_iter().min()
}

#[cfg(test)]
mod tests {
    use std::fs::{create_dir_all, write};

    use super::*;

    fn left_with(groups: &str, files: &[(&str, &str)]) -> Option<usize> {
        let root = tempfile::tempdir().unwrap();
        let files = files.iter().map(|(name, text)| (format!("sys/fs/cgroup/{name}"), *text));
        for (name, text) in files.chain([("proc/self/cgroup".into(), groups)]) {
            create_dir_all(root.path().join(&name).parent().unwrap()).unwrap();
            write(root.path().join(name), text).unwrap();
        }
        left_bytes(root.path())
    }

    #[test]
    fn the_tightest_group_counts_and_its_cache_of_files_is_free() {
        let stat = "anon 300\nfile 650\nshmem 50\ninactive_file 400\nactive_file 200\n";
        let with = |own, parent| {
            let files = [
                ("pod/own/memory.max", own),
                ("pod/own/memory.current", "950\n"),
                ("pod/own/memory.stat", stat),
                ("pod/memory.max", parent),
                ("pod/memory.current", "1950\n"),
                ("pod/memory.stat", stat),
            ];
            left_with("0::/pod/own\n", &files)
        };
        assert_eq!(with("max\n", "max\n"), None);
        assert_eq!(with("1000\n", "9000\n"), Some(650));
        assert_eq!(with("1000\n", "1400\n"), Some(50));
    }

    #[test]
    fn a_container_of_the_first_version_has_its_group_at_the_top() {
        let files = [
            ("memory/memory.limit_in_bytes", "1000\n"),
            ("memory/memory.usage_in_bytes", "950\n"),
            ("memory/memory.stat", "active_file 7\ntotal_active_file 200\n"),
        ];
        let groups = "5:cpu,cpuacct:/docker/a1\n4:memory:/docker/a1\n0::/docker/a1\n";
        assert_eq!(left_with(groups, &files), Some(250));
    }
}
