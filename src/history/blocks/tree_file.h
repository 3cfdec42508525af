// The files of the history beneath the base. Each is written once: parts, then a table of contents
// that holds their checksums. The table's own checksum is the file's name, and its parent has that.
#pragma once

#include "log/entry.h"
#include "log/folder.h"
#include "wire/copy_messages.h"

namespace freezeframe::storage {

// The level of a leaf of the rollups. Those above it count on from there.
constexpr std::uint8_t rollup_level = 128;

// In the table of contents of an index of the late log. Those before it are of blocks.
constexpr std::uint16_t late_index_version = 3;

struct FileRef {
  FileName name{};
  std::uint8_t level = 0;  // Zero for a block; an index is one above its children.
  // It has the records stamped in (from, to], and can give a picture at either end too.
  Instant from;
  Instant to;
  TimeSpan rejected;
  std::uint64_t size = 0;
  std::uint32_t contents_size = 0;

  bool is_late() const { return from > to; }  // See LateRef.
  bool is_rollup() const { return level >= rollup_level; }
  bool has_children() const { return level % rollup_level > 0; }
  // Whether this could list that, or a file that does.
  bool is_above(const FileRef& other) const {
    if (level <= other.level || is_late() != other.is_late()) return false;
    if (is_late()) return to <= other.to && other.from <= from;
    return is_rollup() == other.is_rollup() && from <= other.from && other.to <= to;
  }
};

std::string file_name(FileName name);

struct FileContents {
  std::uint16_t version = storage_version;
  Instant from;
  Instant to;
  std::vector<std::uint32_t> part_sizes;
  std::vector<std::uint64_t> part_checksums;
  std::vector<SensorId> bands;  // The least sensor of each.
  std::vector<Layout> layouts;

  // Only in a block: each slice's first stamp (for the first, `from`), and the digest before it.
  std::vector<Instant> slice_starts;
  std::vector<DigestSum> slice_digests;

  std::vector<FileRef> children;  // Only in an index. Oldest first.

  // The bands that may hold a selected sensor, rising.
  std::vector<std::size_t> bands_of(const Selection& selection) const;
};

class TreeFileWriter {
 public:
  FileContents contents;

  // Append a part's bytes here, then end it.
  Bytes& bytes() { return bytes_; }
  void end_part();

  std::uint64_t size() const { return written_ + bytes_.size(); }

  // They must all have been ended since the last `write_some`.
  std::vector<ByteSpan> last_parts(std::size_t count) const;

  // Blocks. Call it between parts, so that a large file goes through a buffer that fits the cache.
  Result<> write_some(const Folder& folder);

  // Blocks until the file is durable. It is noted as loose first; see loose_notes.h.
  Result<FileRef> save(const Folder& folder, std::uint8_t level, TimeSpan rejected);

  // Those that a crash has left. Blocks.
  static Result<> remove_drafts(const Folder& folder);

 private:
  Result<> write_all(const Folder& folder);

  std::shared_ptr<File> draft_;
  std::uint64_t written_ = 0;
  Bytes bytes_;
  std::size_t part_start_ = 0;
};

// Every call blocks.
class TreeFile {
 public:
  static Result<TreeFile> open(const Folder& folder, const FileRef& ref);

  // Checks all the bytes of a file, and of one on disk.
  static Result<> check(const FileRef& ref, ByteSpan bytes);
  static Result<> check(const Folder& folder, const FileRef& ref);
  static Result<> check(std::shared_ptr<File> opened, const FileRef& ref);
  static Result<> save_copy(const Folder& folder, const FileRef& ref, ByteSpan bytes);

  const FileContents& contents() const { return contents_; }

  std::uint64_t offset_of(std::size_t part) const { return offsets_[part]; }

  // Parts [first, last), in one read, so they are adjacent. They are valid until the next. Before
  // it waits for the disk, it calls `on_miss`, if there is one.
  Result<std::span<const ByteSpan>> read(std::size_t first, std::size_t last,
                                         const std::function<void()>& on_miss = {});

  // Starts to read `count` parts from each of these on, which are rising.
  void prefetch(const std::vector<std::size_t>& firsts, std::size_t count);

 private:
  static Result<TreeFile> open(std::shared_ptr<File> opened, const FileRef& ref);

  std::shared_ptr<File> file_;
  FileContents contents_;
  std::vector<std::uint64_t> offsets_;  // Of each part, and of the end of the last.
  Bytes buffer_;
  std::vector<ByteSpan> parts_;
};

}  // namespace freezeframe::storage
