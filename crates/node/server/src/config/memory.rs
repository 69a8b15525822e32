//! Derives default sizes from the memory that a node may use (`journal/decisions/resource-limits.md`).

use std::num::NonZeroU32;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The memory for which the components' own defaults were chosen.
pub const REFERENCE_MEMORY_MIB: NonZeroU32 = NonZeroU32::new(8192).unwrap();

/// Returns the machine's memory, or the limit of the process's cgroup if that is lower.
pub fn read_machine_memory_mib() -> Option<NonZeroU32> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let cgroup_limits = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
    let memory_bytes = system.total_memory().min(cgroup_limits.map_or(u64::MAX, |limits| limits.total_memory));
    NonZeroU32::new(u32::try_from(memory_bytes >> 20).unwrap_or(u32::MAX))
}

/// Returns the share of `memory_mib` that `default_bytes` is of the reference, within a factor of eight.
pub(super) fn scale_default(default_bytes: u64, memory_mib: Option<NonZeroU32>) -> u64 {
    let reference_mib = u64::from(REFERENCE_MEMORY_MIB.get());
    let memory_mib = memory_mib.map_or(reference_mib, |mib| mib.get().into());
    default_bytes * memory_mib.clamp(reference_mib / 8, reference_mib * 8) / reference_mib
}
