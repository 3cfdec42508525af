#include "history/repair/merge.h"

#include <set>

#include "base/check.h"
#include "history/blocks/index.h"
#include "history/late/late_index.h"
#include "history/late/late_writer.h"
#include "history/repair/recut.h"

namespace freezeframe::storage {
namespace {

// The history that one file gives.
Tree tree_of(const Folder& folder, const FileRef& file, Spans kept) {
  return {folder, std::make_shared<Base>(Base{.roots{file}, .kept = std::move(kept)})};
}

Result<DigestSum> digest_at(Tree tree, Instant at) {
  DigestSum digest;
  TRY(tree.with_block_at(at, [&](Block& block) -> Result<> {
    digest = TRY(block.digest(at));
    return {};
  }));
  return digest;
}

class Merger {
 public:
  explicit Merger(MergeInputs& inputs)
      : inputs_(inputs),
        plan_(*inputs.plan),
        tree_(inputs.sources.tree),
        own_(tree_.base()),
        peers_(*inputs.goal.peers),
        next_(plan_.rises ? peers_ : own_) {}

  Result<Base> run() && {
    choose_format();
    describe_spans();
    TRY(gather_files());
    TRY(check_seams());
    TRY(build_roots());
    TRY(merge_late_logs());
    return std::move(next_);
  }

 private:
  // A replica that is catching up may have no config, but a file shows what its group has reached.
  void choose_format() {
    for (const Base* base : {&own_, &peers_}) {
      if (base->roots.empty()) continue;
      const Result<TreeFile> newest =
          TreeFile::open({tree_.folder().disk, tree_.folder().path}, base->roots.back());
      if (newest && newest->contents().version == raw(BlockFormat::second))
        inputs_.shape.format = BlockFormat::second;
    }
  }

  void describe_spans() {
    next_.kept = plan_.kept;
    next_.late = plan_.late;
    next_.rollups = plan_.rollups;
    if (const Instant start = next_.kept.back().from; start < peers_.kept.back().from)
      next_.horizon = std::max(own_.horizon, start);
    // All that is after the horizon is whole.
    for (const Hold span : either(plan_.losses.records, next_.late.incomplete))
      next_.horizon = std::max(next_.horizon, std::min(span.to, next_.at()));
    if (plan_.late_from) {
      next_.horizon = std::max(next_.horizon, std::min(*plan_.late_from, next_.at()));
      // The peer knows the keys of the entries that it has let go.
      if (!plan_.rises) next_.add_lapsed_of(peers_);
    }
    for (const Base* base : {&own_, &peers_}) {
      if (base->expired_counts.horizon == next_.expired_through())
        next_.expired_counts = base->expired_counts;
    }
  }

  Result<> gather_files() {
    files_ = plan_.sound;
    for (const auto& [block, spans] : plan_.from_damaged_blocks) TRY(cut_from(block, spans));
    for (std::size_t place = 0; place < plan_.from_log.size(); ++place)
      TRY(rewrite_log(plan_.from_log[place], inputs_.log[place]));
    std::ranges::sort(files_, {}, &FileRef::from);
    const Spans taken = either(spans_of(files_), {{next_.at(), end_of_time}});
    for (const FileRef& root : peers_.roots) TRY(take_from_peer(root, taken));
    std::ranges::sort(files_, {}, &FileRef::from);
    const Spans beneath = common(next_.kept, {{beginning_of_time, next_.at()}});
    if (without(beneath, spans_of(files_)).empty()) return {};
    return fail(ErrorCode::unavailable, "the peer's files do not cover what its base keeps");
  }

  Result<> take_from_peer(const FileRef& ref, const Spans& taken) {
    if (!plan_.from_peer->keeps(ref)) return {};
    if (common({span_of(ref)}, taken).empty()) {
      files_.push_back(ref);
      return {};
    }
    if (ref.level == 0) return cut_from(ref, common(plan_.from_peer->kept, {span_of(ref)}));
    const TreeFile index = TRY(TreeFile::open(tree_.folder(), ref));
    for (const FileRef& child : index.contents().children) TRY(take_from_peer(child, taken));
    reuse_index(ref, index.contents().children);
    return {};
  }

  // Replicas nearly always cut their blocks alike, and then the peer's index fits ours.
  void reuse_index(const FileRef& index, std::vector<FileRef> children) {
    const auto is_beneath = [&](const FileRef& ref) {
      return ref.from < index.to && index.from < ref.to;
    };
    const auto is_taken = [this](const FileRef& child) {
      return std::ranges::count(files_, child.name, &FileRef::name) != 0;
    };
    std::erase_if(children, [this](const FileRef& child) { return !next_.keeps(child); });
    if (std::ranges::count_if(files_, is_beneath) != std::ssize(children) ||
        !std::ranges::all_of(children, is_taken)) {
      return;
    }
    std::erase_if(files_, is_beneath);
    files_.push_back(index);
  }

  Result<> check_room() const { return check_room_to_write(tree_.folder(), inputs_.shape); }

  // Writes a block for each span, from the records of that one.
  Result<> cut_from(const FileRef& source, const Spans& spans) {
    for (const Hold span : spans)
      files_.push_back(TRY(cut_from_block(tree_.folder(), inputs_.shape, source, span)));
    return {};
  }

  Result<> rewrite_log(Hold span, Sources& log) {
    RARE_PATH("log that a peer has let go is rewritten");
    const std::vector<FileRef> blocks = TRY(cut_from_log(inputs_.shape, log, span));
    files_.insert(files_.end(), blocks.begin(), blocks.end());
    return {};
  }

  // Whatever has a digest at the start or end of a file that was no root must agree on it. A file
  // that cannot be read is left to the scrubber.
  Result<> check_seams() const {
    // A newcomer takes all from one peer, and must not wait to read the tier.
    if (tree_.folder().tier && own_.roots.empty() && plan_.from_log.empty()) return {};
    std::set<FileName> old;
    for (const FileRef& ref : own_.roots) old.insert(ref.name);
    std::map<Instant, std::optional<DigestSum>> seams;
    for (const FileRef& ref : files_) {
      if (!old.contains(ref.name)) seams.insert({{ref.from, {}}, {ref.to, {}}});
    }
    const auto differs = [&](Instant at, const DigestSum& digest) {
      return std::exchange(seams[at], digest).value_or(digest) != digest;
    };
    if (differs(own_.at(), own_.checkpoint.digest) ||
        differs(peers_.at(), peers_.checkpoint.digest)) {
      return differing_digests();
    }
    for (const FileRef& ref : files_) {
      for (const Instant at : {ref.from, ref.to}) {
        if (!seams.contains(at)) continue;
        const Result<DigestSum> digest = digest_at(tree_of(tree_.folder(), ref, next_.kept), at);
        if (digest && differs(at, *digest)) return differing_digests();
      }
    }
    return {};
  }

  Result<> build_roots() {
    const Checkpoint checkpoint = TRY(Checkpoint::from(next_.checkpoint));
    fanout_ = inputs_.shape.fitted_to(checkpoint.latest.rows()).fanout;
    next_.roots.clear();
    for (const FileRef& ref : files_) TRY(add_root(ref));
    // The peer's log moves on while every index of a long history is read.
    if (plan_.rises && next_.kept == peers_.kept &&
        std::ranges::equal(next_.roots, peers_.roots, {}, &FileRef::name, &FileRef::name)) {
      return {};
    }
    if (tree_.folder().tier) return {};  // Most of the indexes are there.
    Tree merged(tree_.folder(),
                std::make_shared<Base>(Base{.roots = next_.roots, .kept = next_.kept}));
    if (const auto all = merged.list([](const FileRef&) { return true; })) {
      next_.tree_bytes = 0;
      for (const FileRef& ref : *all) next_.tree_bytes += ref.size;
    }
    return {};
  }

  // Their levels never rise, and no full set is without an index, unless a file is damaged.
  Result<> add_root(const FileRef& ref) {
    std::vector<FileRef>& roots = next_.roots;
    while (!met_damage_ && !roots.empty() && roots.back().level < ref.level)
      TRY(index_last_roots());
    roots.push_back(ref);
    return !met_damage_ && last_roots().size() >= fanout_ ? index_last_roots() : Result<>();
  }

  // Those of the last one's level.
  std::span<const FileRef> last_roots() const {
    const std::span<const FileRef> roots = next_.roots;
    std::size_t count = 1;
    while (count < roots.size() && roots[roots.size() - count - 1].level == roots.back().level)
      ++count;
    return roots.last(count);
  }

  Result<> index_last_roots() {
    TRY(check_room());
    const Result<FileRef> index = write_index(tree_, last_roots(), inputs_.shape.slice_records);
    met_damage_ = !index && tree_.damaged();
    if (!index) return met_damage_ ? Result<>() : fail(index.error());
    next_.roots.resize(next_.roots.size() - last_roots().size());
    return add_root(*index);
  }

  Result<> merge_late_logs() {
    const bool keeps_more = !without(next_.kept, peers_.kept_with_late_view()).empty();
    LateWriter writer(inputs_.shape, inputs_.sources, next_, [&](const LateEntries& expired) {
      inputs_.lapses.note(expired.records, std::ranges::max(expired.logged), next_);
    });
    writer.expect_overlap();
    TRY(for_each_late_file(
        tree_, plan_.late_sources,
        [this](const LateRef& each) { return plan_.needs_late(each.file); },
        [&](const LateRef& file) -> Result<> {
          TRY(check_room());
          return writer.add(file);
        }));
    if (keeps_more) TRY(writer.add(std::move(inputs_.rejections)));
    return writer.store_carried();
  }

  MergeInputs& inputs_;
  const MergePlan& plan_;
  Tree& tree_;
  const Base& own_;
  const Base& peers_;
  Base next_;
  std::vector<FileRef> files_;  // None lies over another.
  std::size_t fanout_ = 0;
  bool met_damage_ = false;
};

}  // namespace

Result<Base> merge(MergeInputs& inputs) { return Merger(inputs).run(); }

}  // namespace freezeframe::storage
