//! Recognizes a payload that is an image file.

const SIGNATURES: [(&[u8], &str); 2] = [(b"\xff\xd8\xff", "jpeg"), (b"\x89PNG\r\n\x1a\n", "png")];

/// Returns `jpeg` or `png` if `bytes` start with the signature of that format.
pub fn detect_image_format(bytes: &[u8]) -> Option<&'static str> {
    SIGNATURES.iter().find(|(signature, _)| bytes.starts_with(signature)).map(|(_, format)| *format)
}
