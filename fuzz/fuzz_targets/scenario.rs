//! Scenario files and their distributions.

#![no_main]

use cbb_fleet_simulator::Scenario;
use cbb_fuzz::read_repository_files;

fn list_seeds() -> Vec<Vec<u8>> {
    let remove_extends = |file: Vec<u8>| String::from_utf8(file).unwrap().replace("\nextends =", "\n#").into();
    read_repository_files("scenarios", ".toml").into_iter().map(remove_extends).collect()
}

fn check_input(input: &[u8]) -> Option<()> {
    let scenario = Scenario::parse(str::from_utf8(input).ok()?).ok()?;
    std::hint::black_box(scenario.compute_fingerprint());
    Some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
