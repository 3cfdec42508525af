#include "export/spill_file.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <array>

namespace freezeframe {
namespace {

struct Columns {
  explicit Columns(formats::Recording& rows)
      : parts{part_of(rows.times), part_of(rows.flags), part_of(rows.stamps),
              part_of(rows.values)} {}

  template <class Item>
  iovec part_of(std::vector<Item>& items) {
    size += static_cast<ssize_t>(items.size() * sizeof(Item));
    return {items.data(), items.size() * sizeof(Item)};
  }

  ssize_t size = 0;
  std::array<iovec, 4> parts;
};

}  // namespace

Result<std::shared_ptr<SpillFile>> SpillFile::create() {
  auto spill = std::make_shared<SpillFile>();
  const char* chosen = std::getenv("TMPDIR");
  spill->folder_ = chosen != nullptr && *chosen != '\0' ? chosen : "/var/tmp";
  std::string path = spill->folder_ + "/freezeframe-export-XXXXXX";
  spill->file_ = Descriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (!spill->file_)
    return fail_errno("make a file for a large export, which TMPDIR can move, in", spill->folder_);
  ::unlink(path.c_str());
  return spill;
}

Result<SpillFile::Piece> SpillFile::put(formats::Recording& recording) {
  const Piece piece{size_, recording.size(), recording.stamps.size(), recording.values.size()};
  const Columns columns(recording);
  errno = ENOSPC;  // A write that is cut short sets none.
  if (::writev(file_.get(), columns.parts.data(), columns.parts.size()) != columns.size)
    return fail_errno("keep the rows of a large export, which TMPDIR can move, in", folder_);
  size_ += columns.size;
  recording = {std::move(recording.sensor)};
  return piece;
}

Result<formats::Recording> SpillFile::get(const Piece& piece) const {
  formats::Recording rows;
  rows.times.resize(piece.rows);
  rows.flags.resize(piece.rows);
  rows.stamps.resize(piece.stamps);
  rows.values.resize(piece.value_bytes);
  const Columns columns(rows);
  if (::preadv(file_.get(), columns.parts.data(), columns.parts.size(),
               static_cast<off_t>(piece.offset)) != columns.size)
    return fail_errno("read back the rows of a large export from", folder_);
  return rows;
}

}  // namespace freezeframe
