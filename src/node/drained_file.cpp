#include "node/drained_file.h"

namespace freezeframe {
namespace {

constexpr std::string_view drained_name = "drained";

}  // namespace

DrainedFile::DrainedFile(Disk& disk, Workers& workers)
    : folder_{&disk, "nodes"}, workers_(workers) {
  if (Result<UnusedNodes> stored = folder_.load<UnusedNodes>(drained_name)) {
    nodes_ = std::move(*stored);
  } else if (Result<Nodes> bare = folder_.load<Nodes>(drained_name)) {
    nodes_ = {std::move(*bare)};
  }
}

void DrainedFile::keep(UnusedNodes nodes) {
  const bool is_news = nodes != std::exchange(nodes_, nodes).value_or(UnusedNodes());
  if (!std::exchange(*is_stale_, false) && !is_news) return;
  const auto saved = std::make_shared<Result<>>();
  workers_.run(
      Lane::upkeep,
      [folder = folder_, nodes = std::move(nodes), saved] {
        *saved = folder.save(drained_name, nodes);
      },
      [is_stale = is_stale_, saved] { *is_stale = !*saved; });
}

}  // namespace freezeframe
