#include "tier/keys.h"

#include <charconv>

namespace freezeframe::tier {
namespace {

constexpr std::size_t digits = 16;
constexpr std::string_view twin_suffix = ".twin";
constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;

std::string_view last_part_of(std::string_view key) { return key.substr(key.rfind('/') + 1); }

// The last part of a key is numbers of 16 hex digits, with a hyphen between each two.
std::optional<std::uint64_t> field_in(std::string_view key, std::size_t nth) {
  const std::string_view name = last_part_of(key);
  if (name.size() < nth * (digits + 1) + digits) return std::nullopt;
  const std::string_view field = name.substr(nth * (digits + 1), digits);
  std::uint64_t number = 0;
  const auto parsed = std::from_chars(field.begin(), field.end(), number, 16);
  return parsed.ptr == field.end() ? std::optional(number) : std::nullopt;
}

Instant instant_of(std::uint64_t order) {
  return Instant(Duration(static_cast<std::int64_t>(order ^ sign_bit)));
}

}  // namespace

std::uint64_t order_of(Instant instant) {
  return static_cast<std::uint64_t>(instant.time_since_epoch().count()) ^ sign_bit;
}

std::string folder_of(Life life) { return fmt::format("{:016x}/", raw(life)); }

std::string folder_of(const Branch& branch) {
  if (branch.number == first_branch) return folder_of(branch.life);
  return fmt::format("{}{}{}/", folder_of(branch.life), branch_folder_prefix, raw(branch.number));
}

std::string branches_of(Life life) { return folder_of(life) + "branches/"; }
std::string cuts_of(const Branch& branch) { return folder_of(branch) + "cuts/"; }
std::string catalogue_of(const Branch& branch) { return folder_of(branch) + "catalogue/"; }
std::string keepers_of(const Branch& branch) { return folder_of(branch) + "keepers/"; }
std::string copies_of(Life life) { return folder_of(life) + "kept-for-copies/"; }
std::string mark_of(Life life) { return fmt::format("{}{:016x}", lives_folder, raw(life)); }

std::optional<Life> life_in_mark(std::string_view key) {
  const Life life{field_in(key, 0).value_or(0)};
  return key == mark_of(life) ? std::optional(life) : std::nullopt;
}

std::string Home::folder() const {
  return fmt::format("{}group-{}/", folder_of(branch()), raw(group));
}

std::string Home::keeper(NodeId node) const {
  return fmt::format("{}of-{}/node-{}", keepers_of(branch()), raw(group), raw(node));
}

std::string Home::copy_mark(std::uint64_t pin) const {
  return fmt::format("{}{}-{:016x}", copies_of(life), raw(group), pin);
}

std::string Home::files(FileKind kind) const {
  return Home{life, group}.folder() + std::array{"history/", "late/", "rollups/"}.at(raw(kind));
}

// A folder for each three days, and in that for each 18 minutes, so that none grows large.
std::string Home::key_of(const FileRef& file) const {
  const auto span = file.is_late() ? file.rejected : storage::TimeSpan{file.from, file.to};
  const std::uint64_t end = order_of(span.greatest);
  const FileKind kind = file.is_late()     ? FileKind::late
                        : file.is_rollup() ? FileKind::rollups
                                           : FileKind::history;
  return fmt::format("{}{:04x}/{:02x}/{:016x}-{:016x}-{:016x}", files(kind), end >> 48,
                     end >> 40 & 0xff, end, order_of(span.least), raw(file.name));
}

std::string receipt_of(const std::string& key, Witness witness) {
  return key + (witness == Witness::another_host ? ".read" : ".read-on-one-host");
}

std::optional<FileRef> file_in(std::string_view key, FileKind kind) {
  const auto end = field_in(key, 0);
  const auto start = field_in(key, 1);
  const auto name = field_in(key, 2);
  if (!end || !start || !name) return std::nullopt;
  const std::uint8_t level = kind == FileKind::rollups ? storage::rollup_level : 0;
  if (kind != FileKind::late)
    return FileRef{FileName{*name}, level, instant_of(*start), instant_of(*end)};
  return FileRef{
      FileName{*name}, 0, end_of_time, beginning_of_time, {instant_of(*start), instant_of(*end)}};
}

std::string key_of(const std::string& folder, const Piece& piece) {
  return fmt::format("{}{:016x}-{:016x}", folder, piece.order, piece.checksum);
}

std::optional<Piece> piece_in(std::string_view key) {
  const auto order = field_in(key, 0);
  const auto sum = field_in(key, 1);
  return order && sum ? std::optional(Piece{*order, *sum}) : std::nullopt;
}

std::string key_of_number(const std::string& folder, std::uint64_t number) {
  return fmt::format("{}{:016x}", folder, ~number);
}

std::string twin_of(const std::string& key) { return key + std::string(twin_suffix); }

std::optional<std::uint64_t> number_in(std::string_view key) {
  if (key.ends_with(twin_suffix)) key.remove_suffix(twin_suffix.size());
  const auto inverse = field_in(key, 0);
  return inverse && last_part_of(key).size() == digits ? std::optional(~*inverse) : std::nullopt;
}

}  // namespace freezeframe::tier
