//! No command destroys an input, a bundle or a backup with its output.

use jiff::Timestamp;

use crate::harness::TestCluster;
use crate::robot_session::{enroll_robot, run_agent, select_since};

#[tokio::test]
async fn output_never_destroys_an_input_a_bundle_or_a_backup() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let start = Timestamp::now();
    run_agent(&cluster, "cart", "", r#"{"type": "brake"}"#).await.assert_success();
    let selection = select_since(start);
    let read = |name: &str| std::fs::read(cluster.get_path(name)).unwrap();
    cluster.run(&format!("export {selection} -o a.cbb")).await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    std::fs::write(cluster.get_path("fleet.csv"), "name,site\ntug,plant\n").unwrap();
    std::os::unix::fs::symlink("a.cbb", cluster.get_path("link")).unwrap();
    let names = ["a.cbb", "backup", "fleet.csv", "cluster/client.toml", "cluster/trust-root.json"];
    let originals = names.map(read);
    let offline = "--bundle a.cbb --trust-root cluster/trust-root.json";
    for (command_line, expected) in [
        (format!("query {offline} -o link"), "an input"),
        (format!("query {offline} -o ./cluster/trust-root.json"), "an input"),
        ("report a.cbb --trust-root cluster/trust-root.json -o a.cbb".to_owned(), "an input"),
        ("robot invite --csv fleet.csv --output fleet.csv".to_owned(), "an input"),
        ("sim fleet.csv --report fleet.csv".to_owned(), "an input"),
        ("discover --output cluster/client.toml".to_owned(), "an input"),
        (format!("export {selection} -o cluster/client.toml"), "an input"),
        (format!("query {selection} -o a.cbb"), "a bundle"),
        ("backup --output link".to_owned(), "a bundle"),
        ("token create ann --role investigator --output a.cbb".to_owned(), "a bundle"),
        (format!("export {selection} -o backup"), "a backup"),
    ] {
        cluster.run(&command_line).await.assert_error(2, &format!("would overwrite {expected}"));
    }
    cluster.run(&format!("export {selection} --type break -o a.cbb")).await.assert_error(2, "a.cbb is a bundle");
    assert!(names.map(read) == originals);

    for (output, kept) in [("a.cbb", "a.1.cbb"), ("link", "a.2.cbb")] {
        let previous = read("a.cbb");
        cluster.run(&format!("export {selection} -o {output}")).await.assert_error(0, kept);
        assert!(read(kept) == previous && read("a.cbb") != previous);
    }
    cluster.run("token create admin --role administrator --output cluster/client.toml").await.assert_success();
}
