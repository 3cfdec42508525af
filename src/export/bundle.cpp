#include "export/bundle.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <set>

#include "base/check.h"
#include "formats/parallel.h"
#include "runtime/whole_file.h"

namespace freezeframe::bundle {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t faults_named_max = 10;

Result<Written> write_files(Reader& reader, Head head, EVP_PKEY* key, const fs::path& folder) {
  TRY(make_folders(folder / comtrade_folder));
  Output output(folder);
  Written written = TRY(write_records(reader, head, output));
  const Excerpt& excerpt = written.excerpt;
  TRY(output.add(catalogue_file, print_catalogue(excerpt)));
  TRY(output.add(gaps_file, print_gaps(excerpt, excerpt.gaps)));
  if (key != nullptr) {
    TRY(output.add(signer_file, public_pem_of(*key)));
    head.signer = fingerprint_of(*key);
  }
  CHECK(head.options.revision || !head.options.with_late, "a bundle can be read again");
  head.dataset = excerpt.dataset->name;
  head.records = excerpt.records;
  head.gaps = excerpt.gaps.size();
  head.files = output.sums().size() + 1;
  TRY(output.add(head_file, print_head(head)));
  const std::string manifest = print_manifest(output.sums());
  if (key != nullptr) TRY(output.add(signature_file, TRY(sign(*key, manifest))));
  TRY(output.add(manifest_file, manifest));
  TRY(output.sync());
  return written;
}

// Of every file in the folder but the manifest and its signature.
Result<Sums> sums_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().lexically_relative(folder).string();
    if (name == manifest_file || name == signature_file || entry->is_directory(error)) continue;
    if (!entry->is_regular_file(error))
      return fail(ErrorCode::mismatch, "{} is not a plain file", entry->path().string());
    names.push_back(name);
  }
  if (error) return fail(ErrorCode::failed, "cannot list {}: {}", folder.string(), error.message());
  std::vector<Result<std::string>> found(names.size());
  formats::for_each_in_parallel(
      names.size(), [&](std::size_t i) { found[i] = sha256_of_file(folder / names[i]); });
  Sums sums;
  for (std::size_t i = 0; i < names.size(); ++i) sums[names[i]] = TRY(std::move(found[i]));
  return sums;
}

std::vector<std::string> lines_of(const std::string& text) {
  std::vector<std::string> lines;
  boost::split(lines, text, [](char c) { return c == '\n'; });
  std::erase(lines, "");
  return lines;
}

// Empty if there are none.
std::string differences(const Sums& expected, const Sums& found) {
  std::vector<std::string> faults;
  for (const auto& [name, sum] : expected) {
    const auto other = found.find(name);
    if (other == found.end() || other->second != sum)
      faults.push_back(name + (other == found.end() ? " is missing" : " differs"));
  }
  for (const auto& [name, sum] : found) {
    if (!expected.contains(name)) faults.push_back(name + " does not belong");
  }
  if (faults.size() > faults_named_max) {
    faults[faults_named_max] = fmt::format("and {} more", faults.size() - faults_named_max);
    faults.resize(faults_named_max + 1);
  }
  return fmt::to_string(fmt::join(faults, "; "));
}

Result<> verify_signature(const fs::path& folder, const Head& head, const std::string& manifest,
                          const EVP_PKEY* expected) {
  const Result<std::string> signature = read_whole_file(folder / signature_file);
  if (head.signer.empty()) {
    if (signature) return fail(ErrorCode::mismatch, "{} does not belong", signature_file);
    return expected == nullptr ? Result<>() : fail(ErrorCode::mismatch, "it is not signed");
  }
  if (!signature) return fail(ErrorCode::mismatch, "{} is missing", signature_file);
  const auto key = read_public_key(folder / signer_file);
  if (!key || fingerprint_of(**key) != head.signer || !is_signed_by(**key, manifest, *signature))
    return fail(ErrorCode::mismatch, "{} is not the signature of its manifest", signature_file);
  if (expected == nullptr || fingerprint_of(*expected) == head.signer) return {};
  return fail(ErrorCode::mismatch, "it is signed by the key {}, not by {}", head.signer,
              fingerprint_of(*expected));
}

// Whether each of these lines, up to where `cut` starts, is in the file too.
Result<> check_has_lines(const fs::path& folder, const char* name, const std::string& wanted,
                         std::string_view cut) {
  const auto essence = [&](const std::string& line) { return line.substr(1, line.rfind(cut) - 1); };
  std::set<std::string> known;
  for (const std::string& line : lines_of(TRY(read_whole_file(folder / name))))
    known.insert(essence(line));
  for (const std::string& line : lines_of(wanted)) {
    if (!known.contains(essence(line)))
      return fail(ErrorCode::mismatch, "its {} lacks what the store has: {}", name,
                  line.substr(0, 200));
  }
  return {};
}

}  // namespace

Result<> check_free(const fs::path& folder) {
  std::error_code ignored;
  if (!fs::exists(folder, ignored) ||
      (fs::is_directory(folder, ignored) && fs::is_empty(folder, ignored)))
    return {};
  return fail(ErrorCode::unsafe, "{} exists already: give another --bundle", folder.string());
}

Result<Written> write(Reader& reader, Head head, EVP_PKEY* key, const fs::path& folder) {
  std::error_code error;
  fs::path whole = fs::weakly_canonical(fs::absolute(folder, error), error);
  if (!whole.has_filename()) whole = whole.parent_path();
  const fs::path partial = fmt::format("{}.partial-{}", whole.string(), ::getpid());
  auto written = write_files(reader, std::move(head), key, partial);
  if (written) fs::rename(partial, whole, error);
  if (written && error)
    written = fail(ErrorCode::failed, "cannot make {}: {}", folder.string(), error.message());
  if (!written) fs::remove_all(partial, error);
  if (written) TRY(sync_names_in(whole.parent_path()));
  return written;
}

Result<Verified> verify_files(const fs::path& folder, const EVP_PKEY* signer) {
  if (std::error_code ignored; !fs::is_directory(folder, ignored))
    return fail(ErrorCode::not_found, "there is no folder {}", folder.string());
  const Result<std::string> manifest = read_whole_file(folder / manifest_file);
  if (!manifest)
    return fail(ErrorCode::mismatch, "it has no {}, so it is not a whole bundle", manifest_file);
  Sums listed;
  for (const std::string& line : lines_of(*manifest)) {
    constexpr std::size_t digits = 64;
    if (line.size() > digits + 2) listed[line.substr(digits + 2)] = line.substr(0, digits);
  }
  Sums sums = TRY(sums_in(folder));
  if (const std::string faults = differences(listed, sums); !faults.empty())
    return fail(ErrorCode::mismatch, "{}", faults);
  if (print_manifest(sums) != *manifest || !sums.contains(head_file))
    return fail(ErrorCode::mismatch, "{} has been changed", manifest_file);
  Head head = TRY(parse_head(TRY(read_whole_file(folder / head_file))));
  if (head.files != sums.size())
    return fail(ErrorCode::mismatch, "it had {} files, but has {}", head.files, sums.size());
  TRY(verify_signature(folder, head, *manifest, signer));
  return Verified{std::move(head), std::move(sums)};
}

// The late log may have grown since, and sensors may have been registered. So neither the counts of
// late records, which each .hdr also gives, nor sensors with no record are compared.
Result<> verify_against(Reader& reader, Duration wait, const fs::path& folder,
                        const Verified& bundle) {
  Head head = bundle.head;
  head.options.wait = wait;
  Output output;
  Result<Written> read = write_records(reader, head, output);
  if (!read && read.error().code == ErrorCode::not_found)
    return fail(ErrorCode::mismatch, "the store does not have it: {}", read.error().message);
  Excerpt excerpt = TRY(std::move(read)).excerpt;
  std::erase_if(excerpt.parts, [](const Excerpt::Part& part) { return part.size() == 0; });
  std::erase_if(excerpt.gaps, [](const Gap& gap) { return !gap.final; });
  const auto of_records = [](Sums sums) {
    std::erase_if(sums, [](const auto& entry) {
      const std::string& name = entry.first;
      return name != records_file && (!name.starts_with(comtrade_folder) || name.ends_with(".hdr"));
    });
    return sums;
  };
  if (const std::string faults = differences(of_records(output.sums()), of_records(bundle.sums));
      !faults.empty())
    return fail(ErrorCode::mismatch, "it is not what the store has: {}", faults);
  TRY(check_has_lines(folder, catalogue_file, print_catalogue(excerpt), "\n"));
  return check_has_lines(folder, gaps_file, print_gaps(excerpt, excerpt.gaps), R"("late_records")");
}

}  // namespace freezeframe::bundle
