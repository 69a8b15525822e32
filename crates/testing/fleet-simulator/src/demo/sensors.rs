//! A camera and a lidar, which cast rays at the demo's machines and walls, and record ROS 2 messages.

use std::f64::consts::PI;

use cbb_client::{ClientError, Event, OfflineRobot};
use cbb_format::{ChannelSchema, NANOSECONDS_PER_SECOND, SchemaDefinition};

use super::script::{Machine, get_incident_bounds};

/// The event type of the frames.
pub const CAMERA_TYPE: &str = "camera";
const LIDAR_TYPE: &str = "lidar";

const IMAGE_WIDTH: usize = 160;
const IMAGE_HEIGHT: usize = 100;
const FOCAL_LENGTH_PX: f64 = 70.0;
const CAMERA_HEIGHT_M: f64 = 0.7;
const BEAM_COUNT: usize = 181;
const MAX_RANGE_M: f64 = 12.0;
const MACHINE_RADIUS_M: f64 = 0.45;

const HEADER_DEFINITION: &str = "
================================================================================
MSG: std_msgs/Header
builtin_interfaces/Time stamp
string frame_id
================================================================================
MSG: builtin_interfaces/Time
int32 sec
uint32 nanosec
";
const IMAGE_DEFINITION: &str = "std_msgs/Header header\nuint32 height\nuint32 width\nstring encoding\nuint8 is_bigendian\nuint32 step\nuint8[] data";
const SCAN_DEFINITION: &str = "std_msgs/Header header\nfloat32 angle_min\nfloat32 angle_max\nfloat32 angle_increment\n\
    float32 time_increment\nfloat32 scan_time\nfloat32 range_min\nfloat32 range_max\nfloat32[] ranges\nfloat32[] intensities";

type Color = [u8; 3];

/// What a horizontal ray meets.
struct Hit {
    distance_m: f64,
    height_m: f64,
    color: Color,
    /// The cosine of the angle between the ray and the surface's normal.
    brightness: f64,
}

/// What the sensors' robot can see at one time.
struct Scene {
    pose: [f64; 3],
    /// The position of each other machine, and whether it is a forklift.
    machines: Vec<([f64; 2], bool)>,
}

impl Scene {
    fn get_direction(&self, bearing: f64) -> [f64; 2] {
        [(self.pose[2] + bearing).cos(), (self.pose[2] + bearing).sin()]
    }

    /// Returns what lies at `bearing` from the robot's heading, the nearest first. The last is a wall.
    fn cast_ray(&self, bearing: f64) -> Vec<Hit> {
        let ([x, y, _], [dx, dy], [min_x, min_y, max_x, max_y]) =
            (self.pose, self.get_direction(bearing), get_incident_bounds());
        let find_hit = |&([machine_x, machine_y], is_forklift): &([f64; 2], bool)| {
            let (along, across) =
                ((machine_x - x) * dx + (machine_y - y) * dy, (machine_x - x) * dy - (machine_y - y) * dx);
            let depth = (MACHINE_RADIUS_M.powi(2) - across.powi(2)).sqrt();
            let (height_m, color) = if is_forklift { (2.1, [245, 170, 20]) } else { (0.9, [50, 120, 220]) };
            (along > depth).then_some(Hit {
                distance_m: along - depth,
                height_m,
                color,
                brightness: depth / MACHINE_RADIUS_M,
            })
        };
        let mut hits = Vec::from_iter(self.machines.iter().filter_map(find_hit));
        hits.sort_by(|left, right| left.distance_m.total_cmp(&right.distance_m));
        let [to_side, to_end] = [((min_x - x) / dx).max((max_x - x) / dx), ((min_y - y) / dy).max((max_y - y) / dy)];
        let brightness = if to_side < to_end { dx.abs() } else { dy.abs() };
        hits.push(Hit { distance_m: to_side.min(to_end), height_m: 6.0, color: [200, 205, 212], brightness });
        hits
    }

    /// Returns the color of the floor at `distance_m` along the ray at `bearing`.
    fn get_floor_color(&self, bearing: f64, distance_m: f64) -> Color {
        let direction = self.get_direction(bearing);
        let [column, row] = [0, 1].map(|axis| (self.pose[axis] + direction[axis] * distance_m).floor() as i64);
        if (column + row) % 2 == 0 { [112, 114, 118] } else { [132, 134, 138] }
    }

    /// Returns the rows of RGB pixels.
    fn render_image(&self) -> Vec<u8> {
        let mut pixels = vec![[58, 62, 70]; IMAGE_WIDTH * IMAGE_HEIGHT];
        for column in 0..IMAGE_WIDTH {
            let bearing = (((IMAGE_WIDTH - 1) as f64 / 2.0 - column as f64) / FOCAL_LENGTH_PX).atan();
            let hits = self.cast_ray(bearing);
            for row in 0..IMAGE_HEIGHT {
                let slope = ((IMAGE_HEIGHT - 1) as f64 / 2.0 - row as f64) / FOCAL_LENGTH_PX * bearing.cos();
                let hit =
                    hits.iter().find(|hit| (0.0..hit.height_m).contains(&(CAMERA_HEIGHT_M + slope * hit.distance_m)));
                pixels[row * IMAGE_WIDTH + column] = match hit {
                    Some(hit) => hit.color.map(|value| (f64::from(value) * (0.5 + 0.5 * hit.brightness)) as u8),
                    None if slope < 0.0 => self.get_floor_color(bearing, CAMERA_HEIGHT_M / -slope),
                    None => continue,
                };
            }
        }
        pixels.into_flattened()
    }
}

/// Writes a message as little-endian CDR.
struct MessageWriter(Vec<u8>);

impl MessageWriter {
    /// Starts a message with its `std_msgs/Header`.
    fn new(time_ns: i64, frame_id: &str) -> Self {
        let stamp = [time_ns / NANOSECONDS_PER_SECOND, time_ns % NANOSECONDS_PER_SECOND].map(|value| value as u32);
        Self(vec![0, 1, 0, 0]).write_words(stamp).write_string(frame_id)
    }

    fn write_words(mut self, words: impl IntoIterator<Item = u32>) -> Self {
        self.0.resize(self.0.len().next_multiple_of(4), 0);
        self.0.extend(words.into_iter().flat_map(u32::to_le_bytes));
        self
    }

    fn write_floats(self, values: impl IntoIterator<Item = f64>) -> Self {
        self.write_words(values.into_iter().map(|value| (value as f32).to_bits()))
    }

    fn write_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    fn write_string(self, text: &str) -> Self {
        self.write_words([text.len() as u32 + 1]).write_bytes(text.as_bytes()).write_bytes(&[0])
    }
}

/// Declares the message types of both sensors.
pub fn record_schemas(robot: &mut OfflineRobot) -> Result<(), ClientError> {
    for (event_type, name, definition) in
        [(CAMERA_TYPE, "Image", IMAGE_DEFINITION), (LIDAR_TYPE, "LaserScan", SCAN_DEFINITION)]
    {
        let (name, data) = (format!("sensor_msgs/msg/{name}"), [definition, HEADER_DEFINITION].concat().into_bytes());
        let schema = Some(SchemaDefinition { name, encoding: "ros2msg".into(), data });
        let payload = ChannelSchema { message_encoding: "cdr".into(), metadata: Default::default(), schema }.encode();
        let event_type = ChannelSchema::get_entry_type(event_type);
        robot.record(&Event { event_type: &event_type, payload: &payload, retained: true, ..Event::default() })?;
    }
    Ok(())
}

/// Records one frame and one scan of `machine` among all `machines`, at script time `time_s`.
pub fn record_readings(
    robot: &mut OfflineRobot,
    machine: &Machine,
    machines: &[Machine],
    time_s: f64,
    wall_time_ns: i64,
) -> Result<(), ClientError> {
    let locate =
        |other: &Machine| other.route.get_pose(time_s).map(|[x, y, _]| ([x, y], other.name.starts_with("forklift")));
    let scene = Scene {
        pose: machine.route.get_pose(time_s).expect("the machine with the sensors has a route"),
        machines: machines.iter().filter(|other| other.name != machine.name).filter_map(locate).collect(),
    };
    let pixels = scene.render_image();
    let image = MessageWriter::new(wall_time_ns, CAMERA_TYPE).write_words([IMAGE_HEIGHT as u32, IMAGE_WIDTH as u32]);
    let image = image.write_string("rgb8").write_bytes(&[0]).write_words([3 * IMAGE_WIDTH as u32, pixels.len() as u32]);
    robot.record(&Event { event_type: CAMERA_TYPE, payload: &image.write_bytes(&pixels).0, ..Event::default() })?;

    let (min_angle, increment) = (-0.75 * PI, 1.5 * PI / (BEAM_COUNT - 1) as f64);
    let distances = (0..BEAM_COUNT).map(|beam| scene.cast_ray(min_angle + beam as f64 * increment)[0].distance_m);
    let ranges = distances.map(|distance_m| if distance_m > MAX_RANGE_M { f64::INFINITY } else { distance_m });
    let scan = MessageWriter::new(wall_time_ns, LIDAR_TYPE).write_floats([
        min_angle,
        -min_angle,
        increment,
        0.0,
        0.2,
        0.05,
        MAX_RANGE_M,
    ]);
    let scan = scan.write_words([BEAM_COUNT as u32]).write_floats(ranges).write_words([0]);
    robot.record(&Event { event_type: LIDAR_TYPE, payload: &scan.0, ..Event::default() }).map(drop)
}
