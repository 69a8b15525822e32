//! The limits are those of the process, so this program has one test.

use cbb_spill::{Limits, SpillVec, check_space, get_file_bytes, get_heap_bytes, retain_bytes, set_limits};

#[test]
fn continues_in_files_beyond_the_heap_limit_and_reports_when_those_are_full() {
    let directory = tempfile::tempdir().unwrap();
    set_limits(Limits { heap_bytes: 1 << 20, file_bytes: 64 << 20, directory: directory.path().join("spill") });
    let original = bytes::Bytes::from(vec![7; 600_000]);
    let (counted, copied) = (retain_bytes(original.clone()), retain_bytes(original.clone()));
    assert!(counted.as_ptr() == original.as_ptr() && copied.as_ptr() != original.as_ptr() && copied == original);

    let mut numbers = SpillVec::new();
    (0..1_000_000u64).for_each(|number| numbers.push(number));
    assert!(numbers.iter().copied().eq(0..1_000_000));
    assert!(get_heap_bytes() == 600_000 && get_file_bytes() >= 8_600_000 && check_space().is_ok());

    let excess = SpillVec::<u8>::with_capacity(64 << 20);
    assert!(check_space().unwrap_err().to_string().ends_with("the limit of temporary files is 64 MiB"));
    drop(excess);
    assert!(check_space().is_ok());
    drop((counted, copied, numbers));
    assert_eq!((get_heap_bytes(), get_file_bytes()), (0, 0));
}
