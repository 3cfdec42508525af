#include "history/repair/salvage.h"

#include <charconv>
#include <set>

#include "history/late/late_index.h"
#include "history/late/late_part.h"

namespace freezeframe::storage {
namespace {

void list_readable(const Tree& tree, const std::vector<FileRef>& files, std::set<FileName>& names) {
  for (const FileRef& ref : files) {
    names.insert(ref.name);
    if (!ref.has_children() || !tree.base().keeps(ref)) continue;
    if (const Result<TreeFile> index = TreeFile::open(tree.folder(), ref))
      list_readable(tree, index->contents().children, names);
  }
}

// The table of contents is the file's end. It starts with its own length, and its checksum is the
// file's name.
Result<FileRef> find_contents(const Folder& folder, FileName name) {
  const std::shared_ptr<File> file = TRY(folder.disk->open(folder.path_of(file_name(name))));
  const std::uint64_t size = TRY(file->size());
  constexpr std::size_t length_bytes = sizeof(std::uint32_t);
  Bytes tail;
  for (std::size_t length = length_bytes; length <= std::min<std::uint64_t>(size, UINT32_MAX);
       ++length) {
    if (length > tail.size()) {
      tail.resize(std::min<std::uint64_t>(size, std::max<std::size_t>(4 * length, 16 << 10)));
      TRY(read_exactly(*file, size - tail.size(), tail));
    }
    const ByteSpan table = ByteSpan(tail).last(length);
    if (codec::Reader(table).next<std::uint32_t>() == length - length_bytes &&
        FileName{checksum(table)} == name) {
      const FileContents contents = TRY(deserialize<FileContents>(table));
      const int lowest = contents.slice_starts.empty() ? rollup_level : 0;
      const int level = contents.children.empty() ? lowest : contents.children.front().level + 1;
      FileRef ref{name, static_cast<std::uint8_t>(level),  contents.from, contents.to, {},
                  size, static_cast<std::uint32_t>(length)};
      for (const FileRef& child : contents.children) ref.rejected.cover(child.rejected);
      return ref;
    }
  }
  return fail(ErrorCode::damaged, "it has no table of contents");
}

// What its parent had said of it.
Result<FileRef> describe(const Folder& folder, FileName name) {
  FileRef ref = TRY(find_contents(folder, name));
  if (ref.level > 0) return ref;
  TreeFile file = TRY(TreeFile::open(folder, ref));
  const ByteSpan last_part = TRY(Block(file).last_part());
  Records rejected;
  std::vector<Verdict> reasons;
  if (!get_late_part(last_part, rejected, reasons)) {
    const Result<LateDetails> details = deserialize<LateDetails>(last_part);
    if (!details || details->tags.empty()) return fail(ErrorCode::damaged, "its end is malformed");
    TimeSpan logged;
    for (const LateDetails::Tag& tag : details->tags) logged.cover({tag.logged, tag.logged});
    ref.rejected = {ref.from + 1ns, ref.to};
    return as_beneath_an_index(ref, logged);
  }
  for (const Instant time : rejected.stamp) ref.rejected.cover({time, time});
  return ref;
}

std::optional<FileName> parse_name(const std::string& name) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number, 16);
  return file_name(FileName{number}) == name ? std::optional(FileName{number}) : std::nullopt;
}

}  // namespace

Result<FileRef> describe_file(const Folder& folder, const std::string& name) {
  const std::optional<FileName> parsed = parse_name(name);
  if (!parsed) return fail(ErrorCode::damaged, "it is no block and no index");
  return describe(folder, *parsed);
}

Result<Spans> sound_spans(const Folder& folder, const FileRef& block) {
  Spans spans;
  Result<TreeFile> file = TreeFile::open(folder, block);
  if (!file) return is_for_good(file.error()) ? Result<Spans>(spans) : fail(file.error());
  if (block.has_children()) return Spans{span_of(block)};
  const std::vector<Instant>& starts = file->contents().slice_starts;
  bool follows_a_sound_one = false;
  for (std::size_t slice = 0; slice < starts.size(); ++slice) {
    bool sound = true;
    for (std::size_t band = 0; sound && band < file->contents().bands.size(); ++band) {
      const std::size_t part = band * starts.size() + slice;
      const auto read = file->read(part, part + 1);
      if (!read && !is_for_good(read.error())) return fail(read.error());
      sound = read.has_value();
    }
    const Instant end = slice + 1 < starts.size() ? starts[slice + 1] - 1ns : block.to;
    if (sound && !follows_a_sound_one) spans.push_back({starts[slice], end});
    if (sound) spans.back().to = end;
    follows_a_sound_one = sound;
  }
  std::erase_if(spans, [](Hold span) { return span.to <= span.from; });
  return spans;
}

Result<Unlisted> Unlisted::in(const Tree& tree) {
  std::set<FileName> listed;
  list_readable(tree, tree.base().all_roots(), listed);
  Unlisted unlisted;
  const std::vector<std::string> names = TRY(tree.folder().disk->list(tree.folder().path));
  for (const std::string& name : names) {
    const std::optional<FileName> parsed = parse_name(name);
    if (!parsed || listed.contains(*parsed)) continue;
    const Result<FileRef> ref = describe(tree.folder(), *parsed);
    if (ref) unlisted.files.push_back(*ref);
    if (!ref && !is_for_good(ref.error())) unlisted.all_read = false;
  }
  return unlisted;
}

// A copy that was given up may have left a peer's files, which are cut elsewhere. So this takes the
// chain that covers the most time, and then the one with the fewest files.
std::vector<FileRef> Unlisted::beneath(const FileRef& index) const {
  std::vector<FileRef> inside;
  std::ranges::copy_if(files, std::back_inserter(inside), [&](const FileRef& ref) {
    return ref.level < index.level && index.from <= ref.from && ref.from < ref.to &&
           ref.to <= index.to;
  });
  std::ranges::sort(inside, {}, [](const FileRef& ref) { return std::pair(ref.to, ref.name); });
  const auto ending_by = [&](Instant instant) -> std::size_t {
    return std::ranges::upper_bound(inside, instant, {}, &FileRef::to) - inside.begin();
  };
  const auto ticks = [](Instant at) {
    return static_cast<std::uint64_t>(at.time_since_epoch().count());
  };
  using Worth = std::pair<std::uint64_t, std::int64_t>;
  std::vector<Worth> best(1);  // Of a chain among the first so many.
  for (const FileRef& ref : inside) {
    const auto [time, thrift] = best[ending_by(ref.from)];
    best.push_back(std::max(best.back(), {time + ticks(ref.to) - ticks(ref.from), thrift - 1}));
  }
  std::vector<FileRef> chain;
  for (std::size_t count = inside.size(); count > 0;) {
    const bool is_used = best[count] != best[count - 1];
    if (is_used) chain.push_back(inside[count - 1]);
    count = is_used ? ending_by(inside[count - 1].from) : count - 1;
  }
  std::ranges::reverse(chain);
  return chain;
}

}  // namespace freezeframe::storage
