pub mod clock;
pub mod flash;
pub mod link;
pub mod shaping;
pub mod token_board;
