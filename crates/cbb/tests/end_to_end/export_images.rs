//! A robotics viewer finds the images of an exported file.

use serde_json::json;

use crate::investigation::{record_event, start_with_robots};
use crate::robot_session::select_since;

#[tokio::test]
async fn mcap_has_an_image_file_also_as_a_compressed_image() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, jiff::Timestamp::now());
    // The second payload is the start of a JPEG file, and the first one is not.
    for payload in ["/9gAAA==", "/9j/4A=="] {
        record_event(&cluster, "cart", json!({"type": "camera", "payload_base64": payload})).await;
    }
    cluster.run(&format!("query {} --format mcap --output events.mcap", select_since(start))).await.assert_success();
    let file = std::fs::read(cluster.get_path("events.mcap")).unwrap();
    let messages = Vec::from_iter(mcap::MessageStream::new(&file).unwrap().map(Result::unwrap));
    let channels = messages.iter().map(|message| &message.channel);
    let wrapped = ["/camera", "std_msgs/msg/UInt8MultiArray"];
    assert_eq!(
        Vec::from_iter(channels.map(|channel| [&*channel.topic, &*channel.schema.as_ref().unwrap().name])),
        [wrapped, wrapped, ["/camera/compressed", "sensor_msgs/msg/CompressedImage"]]
    );
    let expected_fields = b"\x05\0\0\0cart\0\0\0\0\x05\0\0\0jpeg\0\0\0\0\x04\0\0\0\xff\xd8\xff\xe0";
    assert_eq!(messages[2].data[12..], *expected_fields);
}
