#include "history/blocks/tree_file.h"

#include <algorithm>
#include <numeric>

#include "history/blocks/loose_notes.h"
#include "history/reading/remote_files.h"
#include "history/shape.h"

namespace freezeframe::storage {
namespace {

// Jobs that write these files run one at a time, so a crash leaves at most this one behind.
constexpr std::string_view draft_name = "draft";
// But one that reads from a tier may run beside a repair.
constexpr std::string_view second_draft_name = "draft-2";

std::string_view draft_in(const Folder& folder) {
  return folder.tier ? second_draft_name : draft_name;
}

std::string draft_path(const Folder& folder) { return folder.path_of(draft_in(folder)) + ".new"; }

Result<FileContents> parse_contents(const FileRef& ref, ByteSpan bytes) {
  if (FileName{checksum(bytes)} != ref.name) {
    return fail(ErrorCode::damaged, "the checksum of its contents does not match");
  }
  FileContents contents = TRY(deserialize<FileContents>(bytes));
  if (contents.version < raw(BlockFormat::first) || contents.version > late_index_version) {
    return fail(ErrorCode::invalid, "it has format {}, and this program reads formats 1 to {}",
                contents.version, late_index_version);
  }
  const std::size_t slices = contents.slice_starts.size();
  const std::size_t parts =
      ref.level == 0 ? contents.bands.size() * slices + 1 : contents.bands.size();
  const auto& sizes = contents.part_sizes;
  if (sizes.size() != parts || contents.part_checksums.size() != parts ||
      contents.slice_digests.size() != slices || (ref.level == 0) != (slices > 0) ||
      std::accumulate(sizes.begin(), sizes.end(), bytes.size()) != ref.size) {
    return fail(ErrorCode::damaged, "its contents contradict themselves");
  }
  return contents;
}

Result<> split(const FileContents& contents, std::size_t first, std::size_t last, ByteSpan bytes,
               std::vector<ByteSpan>& parts) {
  parts.clear();
  for (std::size_t part = first; part < last; ++part) {
    parts.push_back(bytes.first(contents.part_sizes[part]));
    bytes = bytes.subspan(parts.back().size());
    if (checksum(parts.back()) != contents.part_checksums[part]) {
      return fail(ErrorCode::damaged, "the checksum of part {} does not match", part);
    }
  }
  return {};
}

}  // namespace

std::string file_name(FileName name) { return fmt::format("{:016x}", raw(name)); }

std::vector<std::size_t> FileContents::bands_of(const Selection& selection) const {
  std::vector<std::size_t> found;
  if (!selection) {
    found.resize(bands.size());
    std::iota(found.begin(), found.end(), 0);
    return found;
  }
  for (const SensorId sensor : *selection) {
    const std::size_t past = std::ranges::upper_bound(bands, sensor) - bands.begin();
    if (past > 0 && (found.empty() || found.back() != past - 1)) found.push_back(past - 1);
  }
  return found;
}

void TreeFileWriter::end_part() {
  const ByteSpan part = ByteSpan(bytes_).subspan(std::exchange(part_start_, bytes_.size()));
  contents.part_sizes.push_back(part.size());
  contents.part_checksums.push_back(checksum(part));
}

std::vector<ByteSpan> TreeFileWriter::last_parts(std::size_t count) const {
  std::vector<ByteSpan> parts(count);
  const std::uint8_t* end = bytes_.data() + part_start_;
  for (auto size = contents.part_sizes.rbegin(); count > 0; ++size) {
    parts[--count] = {end -= *size, *size};
  }
  return parts;
}

Result<> TreeFileWriter::write_some(const Folder& folder) {
  // A write that ends on a multiple of this lets the kernel cache the file in large pieces.
  constexpr std::size_t bytes_at_once = 256 << 10;
  if (bytes_.size() < bytes_at_once) return {};
  const ByteSpan past = ByteSpan(bytes_).last(bytes_.size() % bytes_at_once);
  const Bytes rest(past.begin(), past.end());
  bytes_.resize(bytes_.size() - rest.size());
  TRY(write_all(folder));
  bytes_.assign(rest.begin(), rest.end());
  part_start_ = bytes_.size();
  return {};
}

Result<> TreeFileWriter::write_all(const Folder& folder) {
  if (!draft_) draft_ = TRY(folder.disk->create(draft_path(folder)));
  if (Result<> written = draft_->write(written_, bytes_); !written) {
    // On a full disk, half a file would take the room that a vote needs.
    std::ignore = folder.disk->remove(draft_path(folder));
    return written;
  }
  written_ += bytes_.size();
  bytes_.clear();
  part_start_ = 0;
  return {};
}

Result<FileRef> TreeFileWriter::save(const Folder& folder, std::uint8_t level, TimeSpan rejected) {
  codec::Writer(bytes_).put(contents);
  const ByteSpan table = ByteSpan(bytes_).subspan(part_start_);
  const FileRef ref{FileName{checksum(table)},
                    level,
                    contents.from,
                    contents.to,
                    rejected,
                    size(),
                    static_cast<std::uint32_t>(table.size())};
  TRY(write_all(folder));
  // One commit of the file system's journal then serves both.
  const LooseNotes notes(folder, LooseNotes::written);
  TRY(notes.add(ref));
  TRY(draft_->sync());
  TRY(notes.sync());
  TRY(folder.disk->rename(draft_path(folder), folder.path_of(file_name(ref.name))));
  TRY(folder.disk->sync_folder(folder.path));
  return ref;
}

Result<> TreeFileWriter::remove_drafts(const Folder& folder) {
  for (const std::string_view name : {draft_name, second_draft_name}) {
    const Result<> removed = folder.disk->remove(folder.path_of(name) + ".new");
    if (!removed && removed.error().code != ErrorCode::not_found) return removed;
  }
  return {};
}

Result<TreeFile> TreeFile::open(const Folder& folder, const FileRef& ref) {
  return open(TRY(open_file(folder, ref)), ref);
}

Result<TreeFile> TreeFile::open(std::shared_ptr<File> opened, const FileRef& ref) {
  TreeFile file;
  file.file_ = std::move(opened);
  file.buffer_.resize(ref.contents_size);
  TRY(read_exactly(*file.file_, ref.size - ref.contents_size, file.buffer_));
  file.contents_ = TRY(parse_contents(ref, file.buffer_));
  file.offsets_.resize(file.contents_.part_sizes.size() + 1);
  std::inclusive_scan(file.contents_.part_sizes.begin(), file.contents_.part_sizes.end(),
                      file.offsets_.begin() + 1, std::plus<>(), std::uint64_t{0});
  return file;
}

Result<> TreeFile::check(const FileRef& ref, ByteSpan bytes) {
  if (bytes.size() != ref.size || ref.contents_size > ref.size) {
    return fail(ErrorCode::damaged, "it has {} bytes, not {}", bytes.size(), ref.size);
  }
  const FileContents contents = TRY(parse_contents(ref, bytes.last(ref.contents_size)));
  std::vector<ByteSpan> parts;
  return split(contents, 0, contents.part_sizes.size(), bytes, parts);
}

Result<> TreeFile::check(const Folder& folder, const FileRef& ref) {
  return check(TRY(open_file(folder, ref)), ref);
}

Result<> TreeFile::check(std::shared_ptr<File> opened, const FileRef& ref) {
  constexpr std::size_t bytes_at_once = 512 << 10;
  TreeFile file = TRY(open(std::move(opened), ref));
  const std::size_t parts = file.contents_.part_sizes.size();
  for (std::size_t first = 0, last = 0; first < parts; first = last) {
    while (last < parts && file.offsets_[last] - file.offsets_[first] < bytes_at_once) ++last;
    TRY(file.read(first, last));
  }
  return {};
}

Result<> TreeFile::save_copy(const Folder& folder, const FileRef& ref, ByteSpan bytes) {
  return folder.replace(file_name(ref.name), bytes, draft_in(folder));
}

Result<std::span<const ByteSpan>> TreeFile::read(std::size_t first, std::size_t last,
                                                 const std::function<void()>& on_miss) {
  const std::size_t size = offsets_[last] - offsets_[first];
  if (buffer_.size() < size) buffer_.resize(size);
  const std::span<std::uint8_t> bytes = std::span(buffer_).first(size);
  if (!on_miss || !file_->read_cached(offsets_[first], bytes)) {
    if (on_miss) on_miss();
    TRY(read_exactly(*file_, offsets_[first], bytes));
  }
  TRY(split(contents_, first, last, bytes, parts_));
  return parts_;
}

void TreeFile::prefetch(const std::vector<std::size_t>& firsts, std::size_t count) {
  // A request costs a disk about as much as this many more bytes do.
  constexpr std::uint64_t gap_max = 8 << 10;
  for (auto next = firsts.begin(); next != firsts.end();) {
    const std::uint64_t start = offsets_[*next];
    std::uint64_t end = start;
    while (next != firsts.end() && offsets_[*next] <= end + gap_max)
      end = offsets_[*next++ + count];
    if (end > start) file_->prefetch(start, end - start);
  }
}

}  // namespace freezeframe::storage
