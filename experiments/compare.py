#!/usr/bin/env python3
"""Runs bench once per RUN on one new cluster, and prints a line for each.

usage: compare.py BINARY 'DEV UP FLAGS' lan|MBIT RUN...
A RUN is 'PROTOTYPE[@BATCH_US] BENCH FLAGS', or '!COMMAND'. With MBIT (0 for no limit), the clients are 30 ms
away; run that under `unshare --net`, with the link command beside BINARY.
"""
import collections, json, os, re, shutil, subprocess, sys, tempfile, time, urllib.request

binary, up_flags, link_speed, runs = os.path.abspath(sys.argv[1]), sys.argv[2].split(), sys.argv[3], sys.argv[4:]
directory, prefix, helpers = tempfile.mkdtemp(prefix='compare.'), [], []

def start_link():
    helpers.append(subprocess.Popen([os.path.dirname(binary) + '/link', '-mbit', link_speed], stdout=subprocess.PIPE))
    helpers.append(subprocess.Popen(['unshare', '--net', 'sleep', '3600']))
    helpers[0].stdout.readline(); time.sleep(0.2)
    prefix.extend(['nsenter', '-t', str(helpers[1].pid), '-n'])
    setup = 'echo 1 > /proc/sys/net/ipv4/conf/{0}/route_localnet; ip addr add 10.9.0.{1}/24 dev {0}; ip link set {0} txqueuelen 20000 up'
    subprocess.check_call(['sh', '-ec', f'ip link set lo up; ip link set far0 netns {helpers[1].pid}; ' + setup.format('near0', 1)])
    subprocess.check_call(prefix + ['sh', '-ec', setup.format('far0', 2) + '; ip route add 127.0.0.0/8 dev far0 src 10.9.0.2'])

def get_cpu_seconds(pid):
    fields = open(f'/proc/{pid}/stat').read().rsplit(')')[1].split()
    return (int(fields[11]) + int(fields[12])) / 100

def get_counters(bench_pid):
    """Returns CPU time by role, and the metadata servers' requests and TCP segments (in and out), without and within Raft."""
    counters = collections.Counter(time=time.time(), client=get_cpu_seconds(bench_pid))
    meta_nodes = [node for node in nodes if node['role'] == 'meta']
    for node in nodes:
        counters[node['role']] += get_cpu_seconds(node['pid'])
    for node in meta_nodes:
        text = urllib.request.urlopen(f"http://{node['pprof_address']}/metrics").read().decode()
        for method, count in re.findall(r'request_duration_seconds_count\{[^}]*method="(\w+)"[^}]*\} (\S+)', text):
            counters['m' + method] += float(count)
    counters['request_time'] = time.time()
    sockets = [line.split() for line in subprocess.check_output(['ss', '-tinHOe'], text=True).splitlines()]
    inodes = set()
    for node in meta_nodes:
        for name in os.listdir(f"/proc/{node['pid']}/fd"):
            try: inodes.add('ino:' + os.readlink(f"/proc/{node['pid']}/fd/{name}")[8:-1])
            except OSError: pass
    sockets = [fields for fields in sockets if inodes.intersection(fields)]
    pairs = {(fields[3], fields[4]) for fields in sockets}
    for fields in sockets:
        segment_count = sum(int(field.split(':')[1]) for field in fields if field.startswith('segs_'))
        counters['raft' if (fields[4], fields[3]) in pairs else 'other'] += segment_count
    counters['segment_time'] = time.time()
    return counters

def run_bench(run):
    label, *flags = run.split()
    prototype, _, interval = label.partition('@')
    environment = dict(os.environ, PROTOTYPE=prototype, PROTOTYPE_BATCH_US=interval, BLINDFS_CONFIG=directory + '/c/client.toml')
    process = subprocess.Popen(prefix + [binary, 'bench', '--json'] + flags, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    for line in process.stderr:
        if line.startswith('measuring'): break
    else: return print(label, 'FAILED', line[:200])
    end_time = time.time() + float(line.split()[-1][:-1]) - 0.6
    time.sleep(0.2); before = get_counters(process.pid); time.sleep(max(end_time - time.time(), 0)); after = get_counters(process.pid)
    output, errors = process.communicate()
    if not output: return print(label, 'FAILED', errors[-200:])
    result = json.loads(output); rate = result['ops_per_second']
    get_ratio = lambda key, clock: (after[key] - before[key]) / (after[clock] - before[clock]) / max(rate, 1)
    requests = sum(get_ratio('m' + method, 'request_time') for method in ('Lookup', 'Commit', 'Submit', 'Forward'))
    line = f"{label} {result['workload'][:9]} n{result['clients']} {rate:.1f}/s p {result['p50_ms']:.1f} {result['p99_ms']:.0f} {result['max_ms']:.0f} e{result['errors']} w{result['wrong_answers']} x{process.returncode}"
    line += ' us ' + '+'.join(f"{get_ratio(role, 'time') * 1e6:.0f}" for role in ('client', 'meta', 'storage'))
    line += f" rq {requests:.2f} (" + ' '.join(f"{get_ratio('m' + method, 'request_time'):.2f}" for method in ('Lookup', 'Commit', 'Forward')) + ')'
    print(line + f" seg {get_ratio('other', 'segment_time'):.1f}+{get_ratio('raft', 'segment_time'):.1f}", flush=True)

try:
    if link_speed != 'lan': start_link()
    if not runs[0].startswith('!'):
        subprocess.check_call([binary, 'dev', 'up', '--dir', directory + '/c'] + up_flags, stdout=subprocess.DEVNULL, env=dict(os.environ, PROTOTYPE_SECRET=os.urandom(16).hex()))
        nodes = json.load(open(directory + '/c/cluster.json'))['nodes']
    for run in runs:
        subprocess.call(run[1:], shell=True, env=dict(os.environ, FAR=' '.join(prefix))) if run.startswith('!') else run_bench(run)
finally:
    subprocess.call([binary, 'dev', 'down', '--dir', directory + '/c'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for helper in helpers: helper.kill()
    shutil.rmtree(directory)
