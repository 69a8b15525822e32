//! Tests of the store on a simulated disk, and on the real one.

mod crashes;
mod damage;
mod disk_faults;
mod duplicates;
mod inserts;
mod kept_logs;
mod reads;
mod support;
