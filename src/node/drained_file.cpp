#include "node/drained_file.h"

namespace freezeframe {
namespace {

constexpr std::string_view drained_name = "drained";

}  // namespace

DrainedFile::DrainedFile(Disk& disk, Workers& workers)
    : folder_{&disk, "nodes"},
      workers_(workers),
      nodes_(folder_.load<Nodes>(drained_name).value_or(Nodes())) {}

void DrainedFile::keep(Nodes nodes) {
  if (!std::exchange(*is_stale_, false) && nodes == nodes_) return;
  nodes_ = std::move(nodes);
  const auto saved = std::make_shared<Result<>>();
  workers_.run(
      Lane::upkeep,
      [folder = folder_, nodes = nodes_, saved] { *saved = folder.save(drained_name, nodes); },
      [is_stale = is_stale_, saved] { *is_stale = !*saved; });
}

}  // namespace freezeframe
