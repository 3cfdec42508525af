#include "node/seeding.h"

#include "history/base.h"
#include "log/recovery.h"
#include "node/hosted_group.h"

namespace freezeframe {
namespace {

Result<> write(Disk& disk, GroupId group, const Seed& seed, std::uint64_t reserve_bytes) {
  // The datasets that are in use must not run short of room for the sake of this one.
  if (TRY(disk.free_bytes()) < 2 * reserve_bytes)
    return fail(ErrorCode::no_space, "the disk is full");
  storage::Folder folder{&disk, folder_of(group)};
  std::string name(storage::base_name);
  if (seed.file.kind == SeedFile::Kind::log) {
    name = fmt::format("{}{:06}", storage::segment_prefix, seed.file.number);
  } else if (seed.file.kind == SeedFile::Kind::history) {
    folder.path = folder.path_of(storage::tree_name);
    name = storage::file_name(FileName{seed.file.number});
  }
  Result<std::shared_ptr<File>> opened = disk.open(folder.path_of(name));
  if (!opened && seed.offset == 0) opened = disk.create(folder.path_of(name));
  const std::shared_ptr<File> file = TRY(opened);
  if (seed.offset > TRY(file->size())) return fail(ErrorCode::lost, "a part of {} is gone", name);
  TRY(file->write(seed.offset, seed.bytes.span()));
  if (seed.offset + seed.bytes.size() < seed.file_size) return {};
  TRY(file->sync());
  return disk.sync_folder(folder.path);
}

}  // namespace

void take_seed(Node::Host& host, Peer from, GroupId group, Seed seed, bool is_hosted) {
  const auto answer = std::make_shared<Seeded>(Seeded{seed.serial});
  const auto send = [&network = host.network, from, group, answer] {
    network.send(from, {group, *answer});
  };
  if (is_hosted || group == directory_group) {
    answer->error = {ErrorCode::unavailable,
                     "it has that group already, as after a restart; restore again"};
    return send();
  }
  host.workers.run(
      Lane::upkeep,
      [&disk = host.disk, group, seed = std::move(seed), reserve = host.shape.reserve_bytes,
       answer] {
        if (const Result<> written = write(disk, group, seed, reserve); !written)
          answer->error = written.error();
      },
      send);
}

}  // namespace freezeframe
