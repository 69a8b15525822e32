//! After the disks of another history are imported, each act of either history is in force.

use std::collections::BTreeMap;

use cbb_control_state::*;
use cbb_format::{Hash, NodeId, RobotId, SiteId};
use cbb_merkle::{KeyKind, NoteSigner};
use proptest::prelude::*;

use crate::fixtures::*;

const NODE_COUNT: u32 = 6;

/// What an operator can overwrite. The number selects one of a few objects, so that two histories collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Register {
    Placement,
    TimeZone,
    Budget,
    Label(u8),
    Witness(u8),
    Origin(u8),
    Trigger(u8),
    Table(u8),
}

/// What an operator can add. It stays in force in its own history.
#[derive(Clone, Copy, Debug)]
enum Addition {
    RobotRevocation,
    Enrollment,
    Suspension,
    Token,
    TokenRevocation,
    Hold,
    Case,
    Erasure,
    FleetRule,
    SiteRule,
    LogKey,
    KeyRetirement,
    AuditHead,
    NodeRemoval,
    Zone,
}

#[derive(Clone, Copy, Debug)]
enum Act {
    /// The value 0 removes the object, if it can be removed.
    Set(Register, u8),
    Add(Addition),
    Election,
}

fn generate_act() -> impl Strategy<Value = Act> {
    use {Addition as A, Register as R};
    let numbered =
        [R::Label, R::Witness, R::Origin, R::Trigger, R::Table].into_iter().flat_map(|create| [0, 1].map(create));
    let registers = Vec::from_iter(numbered.chain([R::Placement, R::TimeZone, R::Budget]));
    let additions = vec![
        A::RobotRevocation,
        A::Enrollment,
        A::Suspension,
        A::Token,
        A::TokenRevocation,
        A::Hold,
        A::Case,
        A::Erasure,
        A::FleetRule,
        A::SiteRule,
        A::LogKey,
        A::KeyRetirement,
        A::AuditHead,
        A::NodeRemoval,
        A::Zone,
    ];
    prop_oneof![
        6 => (prop::sample::select(registers), 0..3u8).prop_map(|(register, value)| Act::Set(register, value)),
        4 => prop::sample::select(additions).prop_map(Act::Add),
        1 => Just(Act::Election),
    ]
}

type Check = Box<dyn Fn(&ControlState) -> bool>;

struct History {
    state: ControlState,
    /// Distinguishes the names, keys and ids of each act.
    next_id: u64,
    /// The registers that were changed since the fork.
    changes: BTreeMap<Register, u8>,
    /// For each addition, whether it is in force.
    checks: Vec<(Addition, Check)>,
}

fn create_hash(id: u64) -> Hash {
    cbb_crypto::sha256(&[&id.to_le_bytes()])
}

fn create_token(id: u64) -> AccessToken {
    AccessToken {
        digest: create_hash(id),
        name: format!("user-{id}"),
        grant: Grant::Api { role: Role::Investigator, sites: Default::default() },
        created_by: "root".into(),
        created_at: 0,
        expires_at: i64::MAX,
        revoked_at: None,
        used_by: None,
    }
}

fn configure_log(change: LogSettingsChange) -> Command {
    Command::Transparency(TransparencyCommand::Configure(change))
}

fn get_site(state: &ControlState) -> &Site {
    state.sites.iter().next().unwrap()
}

/// Returns the values of `register`. A trigger or a table can have a second one under a longer name.
fn read_register(state: &ControlState, register: Register) -> Vec<u8> {
    let parse = |text: &String| text.rsplit('-').next().unwrap().parse().unwrap_or(0);
    let values = match register {
        Register::Placement => vec![state.settings.max_copies_per_node as u8 - 1],
        Register::TimeZone => vec![parse(&get_site(state).time_zone)],
        Register::Budget => vec![get_site(state).backlog_bytes_per_second.unwrap_or(0) as u8],
        Register::Label(index) => {
            Vec::from_iter(state.nodes.get(NodeId(1)).unwrap().labels.get(&format!("key-{index}")).map(parse))
        }
        Register::Witness(index) => {
            let witnesses = state.transparency.settings.witnesses.iter();
            witnesses
                .filter(|witness| witness.key.name() == format!("witness-{index}"))
                .map(|witness| parse(&witness.url))
                .collect()
        }
        Register::Origin(index) => vec![state.triggers.webhook_origins.contains(&format!("origin-{index}")).into()],
        Register::Trigger(index) => {
            let triggers =
                state.triggers.iter().filter(|trigger| trigger.name.starts_with(&format!("trigger-{index}")));
            triggers.map(|trigger| parse(&trigger.rule.types[0])).collect()
        }
        Register::Table(index) => {
            let tables = state.tables.iter().filter(|table| table.name.starts_with(&format!("table-{index}")));
            tables.map(|table| parse(&table.types[0])).collect()
        }
    };
    if values.is_empty() { vec![0] } else { values }
}

impl History {
    fn new(state: ControlState, next_id: u64) -> Self {
        let mut history = Self { state, next_id, changes: BTreeMap::new(), checks: Vec::new() };
        history.perform_act(Act::Election);
        history
    }

    fn perform_act(&mut self, act: Act) {
        self.next_id += 1;
        match act {
            Act::Set(register, value) => {
                let value = if matches!(register, Register::Origin(_)) { value.min(1) } else { value };
                if read_register(&self.state, register) != [value] {
                    self.state.apply(Command::Atomic(self.list_assignments(register, value))).unwrap();
                    self.changes.insert(register, value);
                }
            }
            Act::Add(addition) => {
                let (command, check) = self.create_addition(addition);
                if self.state.apply(command).is_ok() {
                    self.checks.push((addition, check));
                }
            }
            Act::Election => {
                self.state.end_era();
                self.state.version += 1;
                self.state.apply(Command::Lineage(LineageCommand::StartEra { nonce: self.next_id })).unwrap();
                let era = self.state.lineage.get_current_era().unwrap();
                self.state.apply(Command::Lineage(LineageCommand::CheckEra { era, is_inherited: true })).unwrap();
            }
        }
    }

    fn list_assignments(&self, register: Register, value: u8) -> Vec<Command> {
        let (state, id, text) = (&self.state, self.next_id, format!("value-{value}"));
        let site_update = SiteUpdate::new(get_site(state).id);
        let replace_object = |removal, creation| {
            let removal = (read_register(state, register) != [0]).then_some(removal);
            removal.into_iter().chain((value > 0).then_some(creation)).collect()
        };
        match register {
            Register::Placement => {
                let mut settings = state.settings;
                settings.max_copies_per_node = u32::from(value) + 1;
                vec![Command::SetPlacementSettings(settings)]
            }
            Register::TimeZone => vec![Command::UpdateSite(SiteUpdate { time_zone: Some(text), ..site_update })],
            Register::Budget => {
                let backlog_bytes_per_second = Some((value > 0).then_some(value.into()));
                vec![Command::UpdateSite(SiteUpdate { backlog_bytes_per_second, ..site_update })]
            }
            Register::Label(index) => {
                let mut labels = state.nodes.get(NodeId(1)).unwrap().labels.clone();
                labels.remove(&format!("key-{index}"));
                labels.extend((value > 0).then(|| (format!("key-{index}"), text)));
                let (node, labels) = (NodeId(1), Some(labels));
                vec![Command::UpdateNode(NodeUpdate {
                    node,
                    address: None,
                    api_address: None,
                    failure_domain: None,
                    labels,
                })]
            }
            Register::Witness(index) => {
                let name = format!("witness-{index}");
                let signer = NoteSigner::new(&name, KeyKind::Witness, &[index * 3 + value; 32]).unwrap();
                replace_object(
                    configure_log(LogSettingsChange::RemoveWitness { name }),
                    configure_log(LogSettingsChange::SetWitness(Witness {
                        key: signer.verifier_key().clone(),
                        url: text,
                    })),
                )
            }
            Register::Origin(index) => {
                vec![Command::Trigger(TriggerCommand::SetWebhookOrigin {
                    origin: format!("origin-{index}"),
                    is_allowed: value > 0,
                })]
            }
            Register::Trigger(index) => {
                let (name, rule) =
                    (format!("trigger-{index}"), TriggerRule { types: vec![text], ..Default::default() });
                let trigger = Box::new(Trigger { name: name.clone(), id, rule, ..Default::default() });
                replace_object(
                    Command::Trigger(TriggerCommand::Delete { name }),
                    Command::Trigger(TriggerCommand::Create(trigger)),
                )
            }
            Register::Table(index) => {
                let name = format!("table-{index}");
                let table =
                    Table { name: name.clone(), id, types: vec![text], fields: Vec::new(), retained_types: Vec::new() };
                replace_object(
                    Command::Table(TableCommand::Delete { name }),
                    Command::Table(TableCommand::Create(Box::new(table))),
                )
            }
        }
    }

    fn create_addition(&self, addition: Addition) -> (Command, Check) {
        let (state, id) = (&self.state, self.next_id);
        let (site, name, time) = (get_site(state).id, format!("name-{id}"), 1000 + id as i64);
        let selection = HoldSelection { site, from: 1, to: time, ..Default::default() };
        let robots = Vec::from_iter(state.robots.iter().filter(|robot| !robot.is_recorder));
        let robot = robots[id as usize % robots.len()].clone();
        let find_robot = {
            let name = robot.name.clone();
            move |state: &ControlState| -> RobotId { state.robots.get_by_name(&name).unwrap().id }
        };
        let create_rule = |site: Option<SiteId>| -> (RetentionChange, Check) {
            let get_age = move |state: &ControlState| {
                state.resolve_rules(site).type_max_ages.get("scan").copied().unwrap_or(u64::MAX)
            };
            let age = get_age(state) + id;
            let change = RetentionChange { types: vec!["scan".into()], max_age_seconds: Some(age) };
            (change, Box::new(move |state| get_age(state) >= age))
        };
        let log_keys = state.transparency.settings.keys.clone();
        match addition {
            Addition::RobotRevocation => (
                Command::RevokeRobotKey { robot: robot.id, key: None, time, reason: name },
                Box::new(move |state| state.robots.get(find_robot(state)).unwrap().keys[0].revocation.is_some()),
            ),
            Addition::Enrollment => (
                Command::EnrollRobot(build_enrollment(site, id)),
                Box::new(move |state| state.robots.get_by_public_key(&derive_key(id)).is_some()),
            ),
            Addition::Suspension => (
                Command::ChangeService {
                    robot: robot.id,
                    change: ServiceChange { since: time, is_suspended: true, changed_by: name },
                },
                Box::new(move |state| state.get_suspension(find_robot(state)).is_some()),
            ),
            Addition::Token => (
                Command::Access(AccessCommand::CreateTokens { tokens: vec![create_token(id)], time }),
                Box::new(move |state| state.access.tokens.contains_key(&create_hash(id))),
            ),
            Addition::TokenRevocation => {
                let digest = *state.access.tokens.keys().nth(id as usize % state.access.tokens.len()).unwrap();
                (
                    Command::Access(AccessCommand::RevokeToken { digest, time }),
                    Box::new(move |state| {
                        state.access.tokens.get(&digest).is_none_or(|token| token.revoked_at.is_some())
                    }),
                )
            }
            Addition::Hold => {
                let (reason, created_by) = (String::new(), String::new());
                let hold = Hold {
                    name,
                    selection: selection.clone(),
                    reason,
                    created_by,
                    created_at: time,
                    released_at: None,
                };
                (
                    Command::Hold(HoldCommand::Create(Box::new(hold))),
                    Box::new(move |state| state.holds.iter().any(|hold| hold.selection == selection)),
                )
            }
            Addition::Case => {
                let case = Case { name, id, site: get_site(state).name.clone(), selection, ..Default::default() };
                (
                    Command::Case(CaseCommand::Open(Box::new(case))),
                    Box::new(move |state| state.cases.iter().any(|case| case.id == id && case.is_open())),
                )
            }
            Addition::Erasure => {
                let erasure = Erasure {
                    id,
                    selection: selection.clone(),
                    reason: name,
                    created_by: "a".into(),
                    created_at: time,
                };
                (
                    Command::Retention(RetentionCommand::CreateErasure(Box::new(erasure))),
                    Box::new(move |state| state.erasures.find_by_selection(&selection).is_some()),
                )
            }
            Addition::FleetRule => {
                let (change, check) = create_rule(None);
                (Command::Retention(RetentionCommand::ChangeRules(change)), check)
            }
            Addition::SiteRule => {
                let (change, check) = create_rule(Some(site));
                (Command::Retention(RetentionCommand::ChangeSiteRules { site, change, time: None }), check)
            }
            Addition::LogKey => {
                let current_key = log_keys.last().unwrap().verifier_key.clone();
                let signer = NoteSigner::new(current_key.name(), KeyKind::Log, &create_hash(id).0).unwrap();
                (
                    configure_log(LogSettingsChange::AddKey { current_key, seed: LogKeySeed(create_hash(id).0) }),
                    Box::new(move |state| {
                        state.transparency.settings.keys.iter().any(|key| key.verifier_key == *signer.verifier_key())
                    }),
                )
            }
            Addition::KeyRetirement => (
                configure_log(LogSettingsChange::RetireOldKeys),
                Box::new(move |state| {
                    let mut active_keys = state.transparency.settings.keys.iter().filter(|key| key.is_active());
                    active_keys.all(|key| log_keys.iter().rev().skip(1).all(|old| old.verifier_key != key.verifier_key))
                }),
            ),
            Addition::AuditHead => {
                let (chain, node) = (create_hash(id), NodeId(1));
                let head = AuditHead {
                    chain,
                    node,
                    entry_count: 1,
                    byte_count: 1,
                    last_hash: chain,
                    min_time: 0,
                    max_time: 0,
                };
                (
                    Command::Access(AccessCommand::AdvanceAuditHead(head)),
                    Box::new(move |state| state.access.audit_heads.contains_key(&chain)),
                )
            }
            Addition::NodeRemoval => {
                let node = NodeId(2 + id as u32 % (NODE_COUNT - 1));
                (
                    Command::SetNodeStatus { node, status: NodeStatus::Removed, time, actor: name },
                    Box::new(move |state| {
                        state.nodes.is_gone(node) || state.iter_merged_removals().any(|other| other.id == node)
                    }),
                )
            }
            Addition::Zone => (
                Command::ObserveZones { site, zones: vec![name.clone()] },
                Box::new(move |state| get_site(state).has_zone(&name)),
            ),
        }
    }
}

/// Merges `disk` as an import does. An import that is interrupted does not record the history as merged.
fn import_disk(state: &mut ControlState, disk: &ControlState, is_interrupted: bool) {
    for _ in 0..RECOVERY_PASS_COUNT {
        for command in state.list_import_commands(disk) {
            state.apply(command).unwrap();
        }
    }
    let remainder = state.list_import_commands(disk);
    assert!(remainder.is_empty(), "{remainder:?}");
    if !is_interrupted {
        state.apply(disk.create_merge_history_command(None)).unwrap();
    }
}

fn create_common_history() -> History {
    let mut state = create_state(NODE_COUNT, 3);
    populate_site(&mut state, 2);
    let change = RetentionChange { types: vec!["scan".into()], max_age_seconds: Some(1) };
    state.apply(Command::Retention(RetentionCommand::ChangeRules(change))).unwrap();
    let mut history = History::new(state, 100);
    history.perform_act(Act::Add(Addition::Token));
    history
}

proptest! {
    #[test]
    fn each_act_of_either_history_is_in_force_after_every_disk_is_imported(
        common_acts in prop::collection::vec(generate_act(), 0..20),
        own_acts in prop::collection::vec(generate_act(), 0..20),
        lost_acts in prop::collection::vec(generate_act(), 0..20),
        // For each disk that lags: how many acts it has, and whether its import is interrupted.
        lagging_disks in prop::collection::vec((any::<prop::sample::Index>(), any::<bool>()), 0..3),
        latest_index in any::<prop::sample::Index>(),
    ) {
        let mut common = create_common_history();
        common_acts.into_iter().for_each(|act| common.perform_act(act));
        let [mut own, mut lost] = [1000, 2000].map(|next_id| History::new(common.state.clone(), next_id));
        own_acts.into_iter().for_each(|act| own.perform_act(act));
        let mut versions = vec![lost.state.clone()];
        for act in lost_acts {
            lost.perform_act(act);
            versions.push(lost.state.clone());
        }
        let mut disks = Vec::from_iter(lagging_disks.iter().map(|(index, is_interrupted)| (index.get(&versions), *is_interrupted)));
        disks.insert(latest_index.index(disks.len() + 1), (&lost.state, false));
        let mut merged = own.state.clone();
        disks.into_iter().for_each(|(disk, is_interrupted)| import_disk(&mut merged, disk, is_interrupted));

        // No disk shows that a later state has not revoked its tokens.
        for token in merged.access.tokens.values().filter(|token| token.revoked_at.is_none()) {
            prop_assert!(own.state.access.tokens.contains_key(&token.digest), "{} is valid", token.name);
        }
        let lost_checks = lost.checks.iter().filter(|(addition, _)| !matches!(addition, Addition::Token));
        for (addition, is_in_force) in common.checks.iter().chain(&own.checks).chain(lost_checks) {
            prop_assert!(is_in_force(&merged), "{addition:?}");
        }
        let log = &merged.transparency.settings;
        prop_assert!(log.keys.last().unwrap().is_active());
        prop_assert!(log.witnesses.is_empty() || log.witness_threshold > 0);
        for &register in common.changes.keys().chain(own.changes.keys()).chain(lost.changes.keys()) {
            let actual = read_register(&merged, register);
            let is_expected = match (own.changes.get(&register).copied(), lost.changes.get(&register).copied(), register) {
                (None, None, _) => actual == read_register(&common.state, register),
                (Some(value), None, _) | (None, Some(value), _) => actual == [value],
                (Some(own), Some(lost), Register::Trigger(_) | Register::Table(_)) => {
                    let created = [own, lost].into_iter().filter(|value| *value > 0);
                    created.clone().all(|value| actual.contains(&value))
                        && (actual == [0] || actual.iter().all(|value| created.clone().any(|other| other == *value)))
                }
                (Some(own), Some(lost), Register::Label(_) | Register::Witness(_) | Register::Origin(_)) if own.min(lost) == 0 => {
                    actual == [0]
                }
                (Some(own), Some(lost), _) => actual == [own] || actual == [lost],
            };
            prop_assert!(is_expected, "{register:?} is {actual:?}");
        }
    }
}

#[test]
fn merged_removal_revokes_the_key_and_leaves_the_replicas_until_an_operator_cancels_it() {
    let common = create_common_history().state;
    let [mut own, mut lost] = [1000, 2000].map(|next_id| History::new(common.clone(), next_id).state);
    let shard = common.shards.iter().next().unwrap();
    let node = common.nodes.iter().find(|node| !shard.replicas.contains(&node.id)).unwrap();
    set_status(&mut lost, node.id, NodeStatus::Removed).unwrap();
    let kept = shard.replicas.into_iter().filter(|id| common.nodes.is_write_quorum([*id, node.id]));
    let replicas = Vec::from_iter(kept.chain([node.id])).try_into().unwrap();
    own.apply(Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas }).unwrap();

    import_disk(&mut own, &lost, false);
    assert!(own.is_node_key_revoked(node.id, node.key.public_key));
    assert_eq!(
        (own.nodes.count_members(), own.shards.get(shard.id).unwrap().replicas),
        (NODE_COUNT as usize, replicas)
    );

    set_status(&mut own, node.id, NodeStatus::Active).unwrap();
    lost.apply(Command::ReserveArchiveNumber).unwrap();
    import_disk(&mut own, &lost, false);
    assert!(!own.is_node_key_revoked(node.id, node.key.public_key));
}

#[test]
fn import_undoes_no_setting_that_an_earlier_release_has_left_without_a_stamp() {
    let common = create_common_history().state;
    let [mut own, mut lost] = [1000, 2000].map(|next_id| History::new(common.clone(), next_id));
    let own_registers = [Register::TimeZone, Register::Label(0), Register::Witness(0)];
    let lost_registers = [Register::Label(1), Register::Witness(1)];
    own_registers.into_iter().for_each(|register| own.perform_act(Act::Set(register, 1)));
    lost_registers.into_iter().for_each(|register| lost.perform_act(Act::Set(register, 1)));
    // The fields up to `lineage`, which have no stamp.
    let [mut merged, lost] = [own, lost].map(|history| {
        let bytes = postcard::to_stdvec(&history.state).unwrap();
        ControlState::from(postcard::from_bytes::<TruncatedState<21>>(&bytes).unwrap())
    });
    import_disk(&mut merged, &lost, false);
    for register in own_registers.into_iter().chain(lost_registers) {
        assert_eq!(read_register(&merged, register), [1], "{register:?}");
    }
}
