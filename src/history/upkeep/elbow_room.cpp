#include "history/upkeep/elbow_room.h"

namespace freezeframe::storage {
namespace {

constexpr std::string_view elbow_room_name = "elbow-room";

// A shorter log has segments for which the node's own ballast is enough.
constexpr std::size_t blocks_in_a_long_log = 8;
constexpr std::size_t blocks_of_elbow_room = 2;

}  // namespace

void ElbowRoom::tend(const HistoryShape& shape, std::uint64_t free_bytes) {
  const std::size_t size = blocks_of_elbow_room * shape.block_bytes;
  const std::uint64_t blocks = store_.log.stored_bytes() / shape.block_bytes;
  if (bytes_ > 0 && blocks < blocks_in_a_long_log / 2) return give_up();
  if (bytes_ > 0 || blocks < blocks_in_a_long_log || free_bytes < 2 * shape.reserve_bytes + size)
    return;
  bytes_ = size;
  may_exist_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.folder, size]() -> Result<> {
        if (folder.disk->open(folder.path_of(elbow_room_name))) return {};
        return folder.replace(elbow_room_name, Bytes(size, 0));
      },
      [this](const Result<>& made) {
        if (!made && made.error().code != ErrorCode::no_space) store_.on_failed(made.error());
      });
}

void ElbowRoom::give_up() {
  bytes_ = 0;
  if (!std::exchange(may_exist_, false)) return;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.folder] { return folder.disk->remove(folder.path_of(elbow_room_name)); },
      [](const Result<>&) {});
}

}  // namespace freezeframe::storage
