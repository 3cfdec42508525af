#include "tier/branches.h"

#include <algorithm>
#include <charconv>

namespace freezeframe::tier {
namespace {

constexpr std::array states{BranchState::open, BranchState::given_up, BranchState::purged};

std::string key_of(const Branch& branch, BranchState state) {
  return fmt::format("{}{}{}", branches_of(branch.life), raw(branch.number),
                     std::array{"", ".given-up", ".purged"}.at(raw(state)));
}

std::optional<BranchNumber> number_at_start(std::string_view text) {
  std::uint32_t number = 0;
  const auto parsed = std::from_chars(text.begin(), text.end(), number);
  return parsed.ec == std::errc() ? std::optional(BranchNumber{number}) : std::nullopt;
}

}  // namespace

Result<Branches> list_branches(ObjectStore& store, Life life) {
  const std::string folder = branches_of(life);
  const std::vector<std::string> keys = TRY(store.list(folder, "", SIZE_MAX));
  Branches branches{{first_branch, BranchState::open}};
  for (const std::string& key : keys) {
    const std::optional<BranchNumber> number = number_at_start(key.substr(folder.size()));
    for (const BranchState state : states) {
      if (number && key == key_of({life, *number}, state))
        branches[*number] = std::max(branches[*number], state);
    }
  }
  return branches;
}

Result<Branches> search_for_branches(ObjectStore& store, Life life) {
  Branches branches = TRY(list_branches(store, life));
  const std::string prefix = folder_of(life) + std::string(branch_folder_prefix);
  for (std::string after = prefix;;) {
    const std::vector<std::string> keys = TRY(store.list(folder_of(life), after, 1));
    if (keys.empty() || !keys[0].starts_with(prefix) || keys[0] <= after) return branches;
    const std::optional<BranchNumber> number = number_at_start(keys[0].substr(prefix.size()));
    after = keys[0];
    if (!number || !after.starts_with(folder_of(Branch{life, *number}))) continue;
    branches.try_emplace(*number, BranchState::open);
    after = std::max(after, folder_of(Branch{life, *number}) + "~");
  }
}

std::size_t count_in(const Branches& branches, BranchState state) {
  return std::ranges::count(branches, state, &Branches::value_type::second);
}

// The mark names its run, since a write that has failed may have taken effect.
Result<bool> begin_branch(ObjectStore& store, const Branch& branch, std::uint64_t run) {
  const std::string key = key_of(branch, BranchState::open);
  const Bytes mark = storage::wrap(serialize(run));
  return TRY(store.create(key, mark)) || TRY(store.get(key, {})) == mark;
}

Result<> mark_branch(ObjectStore& store, const Branch& branch, BranchState state) {
  TRY(store.create(key_of(branch, state), {}));
  return {};
}

Result<std::size_t> confirm_branch(ObjectStore& store, Life life,
                                   std::optional<BranchNumber> kept) {
  if (TRY(store.list(folder_of(life), "", 1)).empty())
    return fail(ErrorCode::not_found, "it has no folder {}", folder_of(life));
  const Branches branches = TRY(search_for_branches(store, life));
  if (kept && !branches.contains(*kept))
    return fail(ErrorCode::not_found, "the dataset has no branch {}", raw(*kept));
  if (kept && branches.at(*kept) != BranchState::open)
    return fail(ErrorCode::unsafe, "branch {} has been given up already", raw(*kept));
  std::size_t count = 0;
  for (const auto& [number, state] : branches) {
    if (number == kept || state != BranchState::open) continue;
    TRY(mark_branch(store, {life, number}, BranchState::given_up));
    ++count;
  }
  return count;
}

// The marks of the purges go last, and the first branch's after all others. So whoever finds this
// half done also finds every branch purged.
Result<> remove_if_purged(ObjectStore& store, Life life) {
  const Branches branches = TRY(search_for_branches(store, life));
  if (count_in(branches, BranchState::purged) < branches.size()) return {};
  TRY(store.remove(mark_of(life)));
  std::vector<std::string> keys = TRY(store.list(folder_of(life), "", SIZE_MAX));
  std::ranges::stable_partition(keys, [](const auto& key) { return key.ends_with(".purged"); });
  for (; !keys.empty(); keys.pop_back()) TRY(store.remove(keys.back()));
  return {};
}

Result<std::vector<Chain<Manifest>>> manifests_of(const std::shared_ptr<ObjectStore>& store,
                                                  Life life, GroupId group) {
  const Branches branches = TRY(list_branches(*store, life));
  std::vector<Chain<Manifest>> found;
  for (const auto& [number, state] : branches) {
    if (state == BranchState::purged) continue;
    Chain<Manifest> manifests(store, Home{life, group, number}.manifests());
    TRY(manifests.refresh());
    if (manifests.exists()) found.push_back(std::move(manifests));
  }
  return found;
}

Result<std::optional<Manifest>> inherited_manifest(const std::shared_ptr<ObjectStore>& store,
                                                   Life life, GroupId group) {
  const std::vector<Chain<Manifest>> all = TRY(manifests_of(store, life, group));
  if (all.empty()) return std::nullopt;
  Manifest inherited{.kept = Need()};
  for (const Chain<Manifest>& each : all) {
    inherited.kept.add(each.latest().always_kept());
    inherited.inherited_base = std::max(inherited.inherited_base, each.latest().whole_base());
    if (each.latest().borrowed) inherited.borrowed = each.latest().borrowed;
  }
  return inherited;
}

Result<Need> kept_by_other_branches(const std::shared_ptr<ObjectStore>& store, const Home& home) {
  const Branches branches = TRY(list_branches(*store, home.life));
  std::vector<BranchNumber> given_up;
  for (const auto& [number, state] : branches) {
    if (number == home.branch_number || state == BranchState::purged) continue;
    if (state == BranchState::open) return Need::everything();
    given_up.push_back(number);
  }
  Need kept;
  for (const BranchNumber number : given_up) {
    Chain<Manifest> manifests(store, Home{home.life, home.group, number}.manifests());
    TRY(manifests.refresh());
    kept.add(manifests.latest().kept);  // Everything, if that branch has no manifest.
  }
  // A branch that has begun meanwhile may have inherited more than was just read.
  if (!given_up.empty() && TRY(list_branches(*store, home.life)) != branches)
    return Need::everything();
  return kept;
}

std::string label_of(std::string_view dataset, const Branch& branch) {
  return fmt::format("{}@{:016x}.{}", dataset, raw(branch.life), raw(branch.number));
}

std::optional<Branch> branch_in_label(std::string_view label) {
  const std::size_t at = label.rfind('@');
  const std::size_t dot = label.rfind('.');
  if (at == std::string_view::npos || dot == std::string_view::npos || dot < at) return {};
  const auto life =
      life_in_mark(fmt::format("{}{}", lives_folder, label.substr(at + 1, dot - at - 1)));
  const auto number = number_at_start(label.substr(dot + 1));
  if (!life || !number || label_of(label.substr(0, at), {*life, *number}) != label) return {};
  return Branch{*life, *number};
}

}  // namespace freezeframe::tier
