#include "history/mending.h"

#include "history/base_change.h"
#include "history/block_writer.h"
#include "history/index.h"
#include "history/page.h"

namespace freezeframe::storage {
namespace {

Spans kept_of(const FileRef& file, const Base& base) {
  return common(base.kept, {{file.from, file.to}});
}

Result<> check_digest(Tree& tree, Instant at, const DigestSum& expected) {
  return tree.with_block_at(at, [&](Block& block) -> Result<> {
    if (TRY(block.digest(at)) == expected) return {};
    return fail(ErrorCode::damaged, "its digest is not that of the records before it");
  });
}

Result<FileRef> write_block(Tree& source, Hold span, const HistoryShape& shape) {
  Checkpoint checkpoint{span.from};
  TRY(source.with_block_at(span.from, [&](Block& block) -> Result<> {
    checkpoint.digest = TRY(block.digest(span.from));
    checkpoint.latest = Latest(TRY(block.picture(span.from, {})));
    return {};
  }));
  Records records;
  const auto take = [&](const Records& some) -> Result<bool> {
    records.append(some, 0, some.size());
    return true;
  };
  TRY(source.walk([&](const FileRef& ref) { return ref.from < span.to && span.from < ref.to; },
                  [&](const FileRef& ref, Block& block) {
                    return block.scan(std::max(ref.from, span.from), std::min(ref.to, span.to), {},
                                      take);
                  }));
  Records sorted;
  sorted.append(records, range_order(records));
  records = {};
  BlockWriter writer(shape, checkpoint);
  writer.add_all(span.to, std::move(sorted));
  TRY(check_digest(source, span.to, checkpoint.digest));
  return writer.save(source.folder());
}

Result<> write_blocks(Tree& source, const Spans& spans, const HistoryShape& shape,
                      std::vector<FileRef>& files) {
  for (const Hold span : spans) files.push_back(TRY(write_block(source, span, shape)));
  return {};
}

// Whether it is one of them, or an index above one.
bool has_any(const FileRef& ref, std::span<const FileRef> files) {
  return std::ranges::any_of(files, [&](const FileRef& each) {
    return each.name == ref.name ||
           (each.level < ref.level && ref.from <= each.from && each.to <= ref.to);
  });
}

void check_children(const Tree& tree, const FileRef& ref, std::vector<FileRef>& damaged) {
  if (ref.level == 0 || !has_any(ref, damaged)) return;
  const Result<TreeFile> index = TreeFile::open(tree.folder(), ref);
  if (!index) return;
  for (const FileRef& child : index->contents().children) {
    if (!tree.base().keeps(child)) continue;
    if (!has_any(child, damaged) && !TreeFile::check(tree.folder(), child))
      damaged.push_back(child);
    check_children(tree, child, damaged);
  }
}

struct Mending {
  // Leaves out the children that have expired, since their files are gone.
  Result<> mend_all(std::vector<FileRef>& files) {
    for (const FileRef& ref : std::exchange(files, {})) {
      if (!own.base().keeps(ref)) continue;
      const std::size_t first = files.size();
      if (!has_any(ref, damaged)) {
        files.push_back(ref);
      } else if (ref.level > 0) {
        files.push_back(TRY(index(ref)));
      } else {
        TRY(write_blocks(peers, kept_of(ref, own.base()), shape, files));
      }
      for (const FileRef& each : std::span(files).subspan(first)) bytes += each.size;
      bytes -= std::min(bytes, ref.size);
    }
    return {};
  }

  Result<FileRef> index(const FileRef& ref) {
    std::vector<FileRef> children;
    TRY(own.open(ref, [&](TreeFile& file) -> Result<> {
      children = file.contents().children;
      return {};
    }));
    TRY(mend_all(children));
    if (children.empty()) return fail(ErrorCode::damaged, "an index has no child that is kept");
    return write_index(own, children, shape.slice_records);
  }

  Tree& own;
  Tree& peers;
  std::span<const FileRef> damaged;
  const HistoryShape& shape;
  std::uint64_t bytes;
};

}  // namespace

std::optional<Base> part_that_mends(Base peers, const Base& own, std::span<const FileRef> damaged) {
  Spans needed;
  for (const FileRef& file : damaged) {
    // Rejected records lie in no span of time, so a peer's blocks may have others.
    if (file.from >= file.to || file.rejected != TimeSpan()) return {};
    if (file.level > 0) continue;
    for (const Hold span : kept_of(file, own)) {
      if (span.to > peers.at() || !peers.keeps(span.from, span.to)) return {};
      needed.push_back(span);
    }
  }
  peers.kept = merged(std::move(needed));
  peers.late = {};
  return peers;
}

void add_damaged_siblings(const Tree& own, std::vector<FileRef>& damaged) {
  for (const FileRef& root : own.base().roots) check_children(own, root, damaged);
}

Result<Base> mend(Tree own, Tree peers, std::span<const FileRef> damaged,
                  const HistoryShape& shape) {
  Base base = own.base();
  Mending mending{own, peers, damaged, shape, base.tree_bytes};
  TRY(mending.mend_all(base.roots));
  base.tree_bytes = mending.bytes;
  return base;
}

std::optional<Base> part_above(Base peers, const Base& own) {
  // Otherwise the late log is partly in the blocks.
  if (own.late.through < own.at() || peers.late.through < peers.at()) return {};
  const Spans beneath = common(peers.kept, {{beginning_of_time, own.at()}});
  if (!without(beneath, own.kept).empty()) return {};
  peers.kept = without(peers.kept, beneath);
  return peers;
}

Result<Base> join(const Base& own, Base peers, Tree part, const HistoryShape& shape) {
  if (peers.at() == own.at()) {
    if (peers.checkpoint.digest != own.checkpoint.digest)
      return fail(ErrorCode::damaged, "the digests of the bases differ");
  } else if (part.base().keeps(own.at(), own.at() + 1ns)) {
    TRY(check_digest(part, own.at(), own.checkpoint.digest));
  }
  const HistoryShape fitted =
      shape.fitted_to(TRY(Checkpoint::from(peers.checkpoint)).latest.rows());
  BaseChange joined{std::move(peers)};
  std::vector<FileRef>& roots = joined.base.roots = own.roots;
  std::erase_if(roots, [&](const FileRef& ref) { return !joined.base.keeps(ref); });
  const std::vector<FileRef> files = TRY(part.list([](const FileRef&) { return true; }));
  for (const FileRef& ref : files) {
    if (ref.level > 0) continue;
    if (ref.from < own.at()) {
      TRY(write_blocks(part, kept_of(ref, part.base()), shape, roots));
    } else {
      roots.push_back(ref);
    }
    // The peer's count of bytes stands, since the records are the same.
    const std::uint64_t bytes = joined.base.tree_bytes;
    if (!joined.damaged) TRY(index_roots(part, fitted, joined));
    joined.base.tree_bytes = bytes;
  }
  return std::move(joined.base);
}

}  // namespace freezeframe::storage
